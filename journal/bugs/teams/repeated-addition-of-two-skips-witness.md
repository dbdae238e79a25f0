# A repeated addition of two nodes did without the witness, and a task was granted twice

**Found by** a model tester of claims. It is what [repeated-addition-trusts-lost-disks](repeated-addition-trusts-lost-disks.md) had left.

**How it showed.** Three of six disks were lost. The command that had added two nodes was repeated while the only voter that had seen one of them run was away. It made a first log for that one.

**Cause.** "All voters but the newcomers have heard the call" was checked by counting. A named newcomer that was running counted twice, so another voter could be silent.

**Fix.** The silent voters are compared as a set. There may be one, and the call must name it. Two silent newcomers are too many, since each may be the only witness of the other.

**Cost.** If a founder of three loses its disk before the directories of its two newcomers have left it, the command
[stays pending](lost-founder-blocks-repeated-addition-of-two.md) until one of the newcomers runs. A directory without a log does for that, and can be
copied from a teammate's with another `node.name`.

**Tests.** `after_lost_disks_an_addition_of_two_is_repeated_only_if_no_witness_is_silent` in `crates/claims/src/tests/team_changes.rs`, and `tests/bugs/fixed/repeated-addition-of-two-skips-witness.py`.
