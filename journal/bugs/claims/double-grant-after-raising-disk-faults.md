# A double grant after `disk_faults` was raised

**Found by** a model tester of claims.

**How it showed.** After `team change --disk-faults 2`, which every node showed, two lost disks gave two nodes one task
with one fencing number. With `disk_faults = 0` in the files and 1 by the command, one lost disk did. The same happened
without the command in a team that shrank to two and grew again, when both were restored from that time.

**Cause.** The raised number lived only in the roster, which a lost disk takes with it. The node then recovered by the
file's number, or among the founders alone.

**Fix.** No change raises the number. It is the least of the file's, the lowest that a change has set, and W − 1 of the
smallest roster so far, which each growth writes into the next roster. A raise is refused with its cause. A team that
0.4.0 has raised opens, and shows its files' number.

Keeping the raise was thought through: a node would recover again on entering a roster with a higher number. That mends
blank disks among founders, and is in the code for rosters that 0.4.0 chose. It cannot mend two founders that are both
rolled back, who are bit for bit the team of two after a sleep. Nor does it mend two restored nodes of five that meet a
retired node which never heard of the raise: those three are a majority of the old roster, under the old rule.

Since [known faults are counted](known-10-double-grant-after-lost-disks.md), the script's blank disks would be safe after a raise. An image from before the raise that comes back
unnoticed would not be, within the number that status shows. So the refusal stays.

**Cost.** A grown team keeps its founders' number, and lowering it by the command is for good. A team that 0.4.0 lowered and
raised again, or shrank and grew, has no record of that: its backups from that time must be discarded.

**Tests.** `crates/claims/src/tests/disk_faults.rs` loses as many disks as the team shows, and demands no second grant. The
script's set-up is now refused, and `a_change_cannot_raise_the_number` plays its faults after the refusal.
