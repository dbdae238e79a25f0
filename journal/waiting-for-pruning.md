# Waiting for pruning

**Problem.** A write is refused with `DiskFull`, though most of the budget is history. The swarm showed it twice. A model tester then saw it on one real node of 16 MiB, also in 0.7.0: writes of 300 kB, back to back, were refused for up to 0.4 s every few MB.

**Cause.** Pruning runs at each tick, and keeps a quarter of the budget free, or 12 MiB without one. A burst takes that between two ticks. Its refusal then starts the pruning.

**Tried.** Writes already wait up to 3 s for room that readers or carried bytes hold. `patches/wait-for-pruning.patch` has them wait for history too, unless the last pruning found nothing or the budget is overdrawn.

| option | result |
| --- | --- |
| Wait whenever the segments hold more than must stay | Not built. That counts framing, so a full node would take 3 s for each small refusal. |
| Wait until pruning has seen the need, and while compaction follows | It cured `guests-172013` and `a_burst_waits_for_the_room_that_history_takes`. |
| Also while pruning goes on finding records | For a writer that never pauses. That is the patch. Its last change, for overdrafts, is untested. |

A model tester of the patch found that a truly full node then took 3 s for its first refusal, in 6 of 7 kinds of fullness.

**Why it is not in the product.** Many tests get a node to prune, or fill it, by writing until they are refused. Of 1,035 scripted tests 14 failed and two never ended, and over 30 scripts of real nodes name that refusal too.
One showed that a waiting write took the room that should repay an overdraft. The others that I read relied on it only in their set-up. There was no time to mend and review them all, and the refusal loses nothing.

## Two more cases that were traced

- `everything-173126` is [the refusal after a restart without room](bugs/values/shown-value-unlisted-after-restart.md), for 175 bytes of a teammate's key values. Those now leave room for mission-critical ones, so it also comes with some room left.
- `prefixes-171225` has nothing to do with prefixes. One of 26 nodes has a backlog of time-sensitive records, and `Lack::pick_stream` looks through it while the node works out its demand: 34,637 units in one step, where the simulator allows 30,000.

Seeds 183 and 183070 of `--focus prefixes` had given `OverRate`, and no longer do.
