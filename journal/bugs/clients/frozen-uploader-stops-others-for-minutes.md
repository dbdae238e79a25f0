# One frozen program stops the others for minutes (open)

**Found by** a model tester.

**How it showed.** A frozen program with 12 writes of 15 MB held up another's write for 60 s. With 80 large reads, another's small `get` waited 40 s.

**Cause,** from reading. `Allowance::unless_stalled` gives up one call and not its connection, so each queued call stalls in its turn.

**Test.** `tests/bugs/open/frozen-uploader-stops-others-for-minutes.py`.
