# A small record waited for a backlog because its priority was higher

**Found by** a model tester of the record of clients' requests.

**How it showed.** A node with 8 MB of fine tiles to send wrote 500 bytes of a higher priority for one recipient. They had not left after 30 s. With equal
priorities they came. A relay with a backlog did the same to a coarse tile, and so did a team to a node that had been away.

**Cause.** A light type counts up to five times, but [one of a higher priority than the heaviest was left out](../../map-levels.md#light-and-heavy-types). It kept only its step of 1.5, so
its one listener lost to any backlog that two lacked.

**Fix.** It gets what a type of the heaviest's priority would, or its own step if that is more. The two are not multiplied, which was what had cost mixes.
On real processes the record is now replicated in 0.1 to 0.3 s, the relayed tile comes in 1.9 s, and the sleeper has its tiles in 0.3 s. Five times is still too little
against many listeners: see [the busy relay](../radio/busy-relay-never-relays.md).

**Cost.** Means of `picture_share` / `delivered_share`:

| | seeds | before | after |
| --- | --- | --- | --- |
| `kestrel-short` | 9101 to 9106 | 0.811 / 0.707 | 0.811 / 0.705 |
| `tube-short` | 9101 to 9106 | 0.712 / 0.439 | 0.712 / 0.439 |
| `patchy-short` | 9101 to 9106 | 0.865 / 0.781 | 0.865 / 0.775 |
| `patchy-short` | 9119 to 9167 | 0.855 / 0.753 | 0.856 / 0.753 |

Of 67 seeds of `patchy-short`, 2 had a late record before and 7 after, each at one or two nodes. That may be chance, and I have not shown that it is. The p99 of the delay stayed at 222 ms.
The other two scenarios had no violation. Of swarm seeds 910001 to 910300 the same six fail before and after, four of them only by lateness.

The whole shifts were not played, and it was there that the earlier rule lost most.

**Tests.** `crates/core/tests/calls/backlogs.rs`, and the script `higher-priority-waits-for-backlog`.
