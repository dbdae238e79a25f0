# Retiring a live node turned its saved records into gaps

Narrowed: the command no longer does it unasked. What is left has no fix.

**Found by** the project's own records, and shown on real processes by a model tester of claims.

**How it showed.** A rover drove off halfway through sending a record, was retired without `--force`, and came back. The record was
a gap to everybody by then.

**Cause.** The team gives up the holes in a retired node's streams. Records that nobody had heard of are still taken when it returns.

**Fix.** Status says how many bytes of each teammate's `all` records are known and missing, which is what retiring can lose.
`rille retire` refuses while there are any, and says so. `--force` is the operator's word to give them up.

**What is left.** With `--force`, or through the API, there are two histories: the rover is dead, or it comes back after any
time that the team might wait. Until then every node sees the same. In the first the stream must go on past a gap, and in the
second a record after that gap has been delivered, so the missing one can no longer come in order. A grace period only moves the line.

**Cost.** A rover that has died in the middle of a transfer takes `--force`. The API's `Peer` has one more field.

**Test.** `a_node_whose_records_would_become_gaps_is_retired_only_by_force`. The script's set-up is now refused, and that test takes its place.
The script wants the retirement to succeed and the records to come all the same, which only a team that never gives up a dead node's hole could do.
