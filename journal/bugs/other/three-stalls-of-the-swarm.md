# Three stalls of the swarm

**Found by** seeds 23,000,000 to 23,009,999 of `--focus contacts` and `--focus disks`, on 7b227a75. The other failures of those ranges were 21 seeds that were only late.

| seed | how it shows | on 035b00a |
| --- | --- | --- |
| Contacts 23005019 | Four nodes on a perfect link. Budgets are raised and lowered to 4 MiB again, and one disk is wiped. After 26 more minutes findings, images and maps have not crossed, and waits have not ended. | It fails too. |
| Contacts 23002210 | Five nodes without broadcast, one of which joins. A finding waits 118 s at a neighbour. That was [the checker's mistake](../../test-corrections.md#a-newcomer-that-the-team-had-yet-to-add), and is corrected. | It passes, where that rule was off. |
| Disks 23004365 | Six nodes on 87 kbps without broadcast, after damage, a restore and a wipe. A claim has no answer after 21 s. | It passes. |

The first is [traced and fixed](../room/two-transits-of-one-round.md). The last is [traced, and open](../claims/known-29-slow-claims.md).
