# One frozen program stops the others for minutes

**Found by** a model tester.

**How it showed.** A frozen program with 12 writes of 15 MB held up another's write for 60 s. With 80 large reads, another's small `get` waited 40 s.

**Cause,** from reading. `Allowance::unless_stalled` gives up one call and not its connection, so each queued call stalls in its turn.

**Fix.** A connection's messages that are still arriving take at most half of the allowance, and its reads queue one at a time, so those of others come between. The other program's write waited 0 s, and its read 1 s.

**Cost.** One connection receives at most 17 MiB of large messages at once. Two frozen programs can still hold up large writes for 10 s at a time.

**Test.** `tests/bugs/fixed/frozen-uploader-stops-others-for-minutes.py`.
