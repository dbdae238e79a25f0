# Many nodes on one disk

[150 teams waited for the disk](where-the-time-goes.md), whose rate fell the busier the processors were: from 32,000 requests a second to 6,500. A commit thread's stack nearly always ended in `wbt_wait`, Linux's write-back throttle.

## The cause

With the throttle off (`echo 0 > /sys/block/vda/queue/wbt_lat_usec`), the same run had no late record, and the disk did 46,000 requests a second. A test of the disk alone had shown no gain from that, so I had dismissed it. It had no busy processors beside it.

This is how I explain it, from memory of `block/blk-wbt.c`, which I did not have. The throttle lets a limited number of writes be open, and on a disk with a write cache it wakes waiters only when none is open any more.
A woken thread holds its place while it waits for a core. So each batch takes as long as its slowest thread, and the disk idles. Newcomers queue behind the waiters, so a moment's stall can start a convoy that never ends.
Each sync passes the throttle three times, for its data, its inode and its flush.

## Options

Runs of 45 s with 150 teams and 0.7 to 0.8 million deliveries, on a virtual machine with 32 cores. All have [the plain transport](plain-transport.md), and G marks those that gather frames. The host withheld cores as it pleased, which often matters more than the option.

| option | late (cores withheld) | verdict |
| --- | --- | --- |
| None | 510,228 (9.2); 181,892 (4.0). G: 22,737 (1.6); 13,702 (0.9); 6,918 (0.7) | |
| Received claims wait 100 ms for a commit | 254,179 (4.5) | On a slow disk they wait already. |
| The same, and no lazy syncs | 61,593 (3.2) | It would reopen a fixed bug. |
| A short time slice for the commit thread | 167,819 (3.6). G, with the last two: 13,029 (1.8) | No gain seen. |
| The throttle off | 0 (1.2); 47,685 (2.6). G: 0 (1.3); 0 (0.8) | It needs root, and changes the whole host. |
| `O_DIRECT`, which the throttle spares | Not built | Two of the three requests would still pass it, and reads of new records would go to the device. |
| G, at most 128 commits at once, which poll for any free turn | 137,990 (5.9); 2,862 (1.1) | The throttle still begins. |
| G, 64 | 6,443 (2.9); 0 (0.8); 0 (0.4) | |
| G, 32 | 0 (0.4); 115,575 (6.2) | |
| G, 16 | 288,910 (7.1) | |

Polling was unfair, and its locks on one file took 3% of all cores. Runs of 120 s, with G and 64 turns for every sync of the log:

| | 150 teams: late (cores withheld); writes' p99 | 200 teams |
| --- | --- | --- |
| Polling for any turn | 95,904 (4.6); 1,410 ms. 135,470 (5.8); 834 ms | 950,656 (2.4); 1,950 ms |
| **A queue for one fixed turn, chosen** | 6,781 (4.9); 336 ms | 58,209 (3.2); 532 ms |

So `rille run` makes 64 files for the nodes of several teams, and each node holds the lock of one while it syncs. Each sync is as real as before. A robot has its disk to itself, and takes no turns.

The kernel frees the lock of a node that is killed, where a pipe of tokens would lose one. A node that was paused in its turn would stop 18 of other teams, so the runner holds that lock while it pauses one.
[The benchmark](hundred-fifty-teams.md#the-benchmark-with-turns-at-the-disk) has the result.

## Fewer syncs

A team of `kestrel-short` makes 87 commits a second in the simulator: 54 for its writes, 22 for claim messages that it has received, 6 for its own and their answers, and 5 others. Lazy syncs add 13.

- Gathering frames takes 4 off.
- Saving received claim messages only just before the node's next frame took another 1.6 off, and cost claims 9 ms. It was taken out.
- Reading claim messages before they are saved would spare most of the 22, and a sync's wait at each step of a claim. Cursors read only durable bytes, so it was not built.
