# MCAP was read out of stream order

**Found by** a model tester of connectors.

**How it showed.** After a lossy link, or a step of the clock, the manual's reader gave a stream's records out of order.

**Cause.** The log time was the time of saving, which falls back where a hole was filled late. Readers sort by it.

**Fix.** A stream's log time always rises, by 1 ns if need be. The publish time keeps the time of saving.

**Cost.** After a step back of the clock, log times stand still until it has caught up.

**Test.** `tests/bugs/fixed/export-mcap-out-of-order.py`, also with `--clock`.
