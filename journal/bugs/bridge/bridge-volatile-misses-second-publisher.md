# A volatile subscriber missed each further publisher's first message

**Found by** a model tester of clients and connectors.

**How it showed.** Three transient-local publishers sent one message each. A teammate's volatile subscriber got only the first.

**Cause.** Each publisher gets a writer of its own, which published before the subscriber had found it.

**Fix.** A writer greets its subscribers before its first message, as backlogs do.

The greeting first gave up after 2 s, and a program that was frozen for four lost the message all the same. On an overloaded host greetings took up to 12 s. The limit is now 15 s.

**Cost.** That message waits for the greeting, and the type's other teammates with it. A volatile subscriber that has been killed makes it wait until its lease ends.

**Test.** `tests/bugs/fixed/bridge-volatile-misses-second-publisher.py`, also with `--busy`.
