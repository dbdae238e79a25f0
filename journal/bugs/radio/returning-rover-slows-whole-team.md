# A returning rover slows the whole team (open)

**Found by** a model tester.

**How it showed.** A rover came back from 50 kbps. Six nodes on 1 Mbps went by 48 kbps, and refused 268 poses and 14 warnings.

**Cause,** from reading. In `take_finding` in `crates/link/src/scheduler/auto_rate.rs`, the finding with the highest number wins. Findings have no age and no place, and nodes drop their own fresh evidence for them.

**Test.** `tests/bugs/heavy/returning-rover-slows-whole-team.py`, which CI does not play.
