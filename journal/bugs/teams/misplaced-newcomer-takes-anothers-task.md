# A newcomer in another's place went on claiming and writing as that node

**Found by** a model tester of fixes. It is what [reordered-newcomers-swap-nodes](reordered-newcomers-swap-nodes.md) had left, and 0.4.0 has it.

**How it showed.** A newcomer lost its log, and its `newcomers.toml` was written by hand without the earlier newcomer. Status said that it had that one's place. It was still granted that one's task, and wrote records in its name.

**Cause.** Frames name a node by its place, and the mistake was only reported.

**Fix.** The node stops with an error as soon as it has a roster that puts another in its place. It needs that roster for any grant.

**Second fix.** What it wrote before it met the team still went out under the other's name, since records do not wait for the roster. The invariant: *a newcomer runs only in the
place that its log has, or that a list with a checksum gives it.* Otherwise it refuses to start, and says how to get such a list. An empty log, one whose first entry is lost,
and one that took newcomers for founders give no place.

Lists from 0.4.0 have no checksum, so a node adds it once its roster has the same names and addresses. `rille team change` and `rille init` replace a list without one in a
directory that they make again, and the former makes no directory from such a list.

Holding back all records until the roster has come was not built: a newcomer could then not work beside a sleeper, and its log would have the wrong place anyway.

**Cost.** A newcomer that loses its log before its first start with this version needs a teammate's file. So does one whose list was written by hand in the right order.

**Left.** A log that 0.4.0 has made in the wrong place vouches for that place until the node meets the team and stops.

**Tests.** `tests/bugs/fixed/misplaced-newcomer-takes-anothers-task.py`, also with `--early`. With `--checksum` it gets past the refusal, and tests the stop.
`a_list_without_a_checksum_starts_only_a_newcomer_with_a_log_and_gains_one_from_the_roster` in `tests/client/changes.rs`.
