# An interrupted Python subscription skipped records

**Found by** a model tester.

**How it showed.** A program caught an exception from a signal's handler, and read on. A replay then ended early, lacked hundreds of records, or hung.

**Cause.** A lost message was noticed only by the next one's number, so not if it was the last or the end. A message was counted before it was kept. Each item also left its queue long before it was returned. Wants, watches and scans had no check at all.

**Fix.** Each stream counts what it has taken from the connection and what it has kept, and resumes if they differ. An item leaves its queue, and moves the token, in the last step before the return, where Python 3.11 and later run no handler. The asyncio transport ends a connection whose reading was interrupted.

**Cost.** With the look for a fork, a replay took 3.3 to 3.8 µs of processor time for each small `all` record, against 2.7 to 3.0 µs, in three runs on a loaded host. `latest` values took 7 to 8 µs before and after.

**Test.** `test_interruptions.py` raises at every place where a handler can run, but for loops. It does not cover watches or asyncio.
