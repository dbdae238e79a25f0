# A full disk cost a history its marks

**Found by** a model tester. [The stored marks](bridge-doubts-history-until-its-end.md) caused it, and no release has it.

**How it showed.** The disk of `--state` was full for a while. A later stop during a history saved all of that again.

**Cause.** Marks that found no room were dropped, so the history was in doubt.

**Fix.** The file's room is set aside with its first marks, and those that cannot be written are tried again.

**Cost.** Each transient-local topic takes its 1 MiB at once.

**Test.** `bridge-stop-repeats-history-after-full-disk`, which failed twice of twice for the tester. It held in ten runs of ten on Jazzy, and in one on Kilted.
