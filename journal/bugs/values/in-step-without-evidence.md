# `in_step` took silence for agreement

**Found by** the swarm, once in 10,000 cases, and on real processes by two model testers.

**How it showed.** Reads said `in_step`:

- on a full node, with values that its neighbour had deleted 40 s before;
- behind a backlog, with an old value whose successor the node had skipped, and a neighbour had;
- with no time-sensitive value, when the client's floor withheld a living one.

**Cause.** The flag fell only when a digest or a walk showed a difference. No digest went to a neighbour that had said that it is full, and a node in a hold told none. Behind a backlog
no walk is made. A full table asked for no copies, not even of the deletions that would free it. The read did not count what floors withheld.

**Fix.** A node awaits the digest of each neighbour that has just come or is ahead, asks for it, and is out of step after 10 s without one. Full nodes are
told digests too. (The first guess, that no frame went their way, was wrong: hastening frames changed nothing.) Behind a backlog, a differing digest counts if the node has skipped anything since it last had every record. A full
table asks for the deletions of keys that it has. Withheld values count.

**Cost.** A digest of each type at each meeting, within the digests' share of the air. Behind a backlog of rewritten keys `in_step` is false, even if no neighbour has the skipped value.

**Tests.** `a_node_is_not_in_step_beside_a_neighbour_that_tells_no_digest`, `a_full_node_is_not_in_step_without_a_deletion`,
`a_node_is_not_in_step_while_a_skipped_values_successor_is_behind_a_backlog`, `a_read_that_withholds_a_value_below_its_floor_is_not_in_step`, and in
`tests/bugs/fixed`: `full-node-says-in-step-without-deletion.py`, `in-step-hides-skipped-value-behind-backlog.py` and `floors-hide-lost-winner-from-in-step.py`.
