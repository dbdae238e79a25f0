# An observer gets a gap for records that their writer still has (open)

**Found by** a model tester, in the swarm.

**How it showed.** In a simulated line, a member was cut off while the writer sent images. The near observer filled its 4 MiB and pruned. The observer behind it, which was in no `to`, was told of a needless gap.

**Cause.** A full observer prunes what a keeper in reach has (`passed_by_observer` in `crates/store/src/room/passing.rs`), and the observer behind it skips that. Only an observer that `to` names recalls (`skip_pruned`). In `copies-64` the far one had been full for 27 s, and skipped four stretches once it had room.

**Not built.** If the near observer waited for it, one with an unread cursor would stop the other for as long as the member is away.

**Built and taken out.** In 52a4ca17 and f19e3ed6 any observer recalled what a voter or member still lacked, and ended that while it had no room itself. That cured the test below and `copies-64`, and 260 swarm seeds of `copies` and `guests` had no objection. A model tester then found three stalls on real nodes:

| case | before | with the recall |
| --- | --- | --- |
| The writer dies during the recall | A gap, and the later records | The stream stops. 50439dbb mended that. |
| The far observer is in reach for 3 s of every 15 | It got up to image 96 of 114 | It got none, since each contact began the recall anew. |
| The far observer has a faint link | The near one was up to 2 images behind | It was up to 56 behind, since a node prunes nothing while it fetches recalled bytes. |

Stalled live views are worse than a rare gap on a node that is promised only what has not been pruned. A cure must fetch behind the live stream, and without holding up the pruning on the way.

**Test.** `an_observer_behind_a_full_one_gets_what_their_writer_keeps_for_an_absent_member` is expected to fail, as are `copies-64.toml` and `copies-61.toml` in `crates/sim/tests/open`.
