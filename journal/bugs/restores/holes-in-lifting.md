# Lifting lost writes

**Found by** a model tester, in the first version of [lifting](../../lifting.md). Only the first was new: 0.6.0 has the other three.

| how it showed | cause | fix |
| --- | --- | --- |
| A value that had been replaced won again, after the replacing node lost its disk and came back with its clock a minute behind. | It was later by the clock than the new disk's write, and nobody present knew of the reply. | Standings carry the wall clock after a fault. If two differ by over 5 s as a fault is passed on, nothing that was there by then is lifted across it. |
| An overheard earlier deletion removed a later write. | Faults are told only to nodes that the sender hears. | Such a record is not entered until the fault of its epoch has been told. |
| A third node's fast clock kept bulk values from being lifted. | Time-sensitive versions follow that clock, and counted in the same past. | They have their own. |
| Two quick restarts gave a long-lived time-sensitive value a lead. | The first restart's ceiling became the saved top. | Long-lived types have a top of their own. |

These were mended, and the tester and the checks found more, all new since 0.6.0:

| how it showed | cause |
| --- | --- |
| A lifted value beat a replicated write whose client had seen it. | The client had also seen a value of the new epoch, and sent only that as `after`. |
| A resumed subscription missed a key's value. | Its floor counted as lifted, though the value had been deleted without that. |
| After a restart, a time-sensitive value came back under its lower version. | The lifted version was not saved. |
| A wait said "lost", and a sound node counted values as overtaken. | By reading: copies were entered in another order than their originals. |

**Fix.** Lifting is gone. **Cost.** [The bug that it fixed](earlier-write-beats-sleepers.md) is open again.

**Tests.** In `tests/bugs/fixed`: `lifting-brings-back-replaced-value.py`, `lifted-value-beats-write-whose-client-saw-it.py` and `resumed-subscription-misses-value-after-fault.py`.
Each failed in every run for the tester. `a_lost_reply_keeps_down_a_value_whose_clock_has_been_put_right_since` failed with lifting too.
