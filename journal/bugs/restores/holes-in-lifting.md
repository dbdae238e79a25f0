# Four holes in lifting

**Found by** a model tester, in the first version of [lifting](../../lifting.md). Only the first was new: 0.6.0 has the other three.

| how it showed | cause | fix |
| --- | --- | --- |
| A value that had been replaced won again, after the replacing node lost its disk and came back with its clock a minute behind. | It was later by the clock than the new disk's write, and nobody present knew of the reply. | Standings carry the wall clock after a fault. If two differ by over 5 s as a fault is passed on, nothing that was there by then is lifted across it. |
| An overheard earlier deletion removed a later write. | Faults are told only to nodes that the sender hears. | Such a record is not entered until the fault of its epoch has been told. |
| A third node's fast clock kept bulk values from being lifted. | Time-sensitive versions follow that clock, and counted in the same past. | They have their own. |
| Two quick restarts gave a long-lived time-sensitive value a lead. | The first restart's ceiling became the saved top. | Long-lived types have a top of their own. |

**Cost.** 18 more bytes in a standing after a fault. With clocks that disagree, a write that has missed a fault loses, as in 0.6.0.

**Tests.** In `tests/bugs/fixed`: `lifting-brings-back-replaced-value.py`, `overheard-deletion-removes-later-write.py`, `third-clock-keeps-later-write-unlifted.py` and `second-restart-gives-value-a-lead.py`.
Each failed in every run for the tester.
