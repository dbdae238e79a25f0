# Without a spool the bridge kept only 5,000 messages

**Found by** a model tester of the bridge's fixes.

**How it showed.** With `--state` unwritable and the node down, 2,999 of 8,000 tiny notes were lost. 0.6.0 kept them.

**Cause.** The bridge left messages to DDS once the spool failed, and a Fast DDS reader holds 5,000.

**Fix.** It takes up to 256 MiB into memory, with or without a spool.

**Cost.** Without a spool, more acknowledged messages can end with the bridge. The log says so.

**Test.** `tests/bugs/fixed/bridge-without-spool-keeps-few.py`.
