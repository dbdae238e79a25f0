# A volatile subscriber missed each further publisher's first message

**Found by** a model tester of clients and connectors.

**How it showed.** Three transient-local publishers sent one message each. A teammate's volatile subscriber got only the first.

**Cause.** Each publisher gets a writer of its own, which published before the subscriber had found it.

**Fix.** A writer greets its subscribers before its first message, as backlogs do.

**Cost.** That message waits for the greeting, for at most 2 s. **Test.** `tests/bugs/fixed/bridge-volatile-misses-second-publisher.py`.
