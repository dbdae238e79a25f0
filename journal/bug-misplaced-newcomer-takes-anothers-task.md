# A newcomer in another's place went on claiming and writing as that node

**Found by** a model tester of fixes. It is what [reordered-newcomers-swap-nodes](bug-reordered-newcomers-swap-nodes.md) had left, and 0.4.0 has it.

**How it showed.** A newcomer lost its log, and its `newcomers.toml` was written by hand without the earlier newcomer. Status said that it had that one's place. It was still granted that one's task, and wrote records in its name.

**Cause.** Frames name a node by its place, and the mistake was only reported.

**Fix.** The node stops with an error as soon as it has a roster that puts another in its place. It needs that roster for any grant.

**Left.** **Open**: what it writes before it meets the team goes out under the other's name, since records do not wait for the roster. Refusing a newcomer that has neither a log nor a list
with a checksum would close that. Lists from 0.4.0 have none, so they would first have to gain one. That was not built.

**Test.** `tests/bugs/fixed/misplaced-newcomer-takes-anothers-task.py`. With `--early` it is expected to fail.
