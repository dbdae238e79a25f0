# A slow or interrupted history was saved twice

**Found by** a model tester of the bridge's fixes.

**How it showed.** A restart saved 300 scans of a `KEEP_LAST` history again, if they took over 12 s or the bridge was stopped meanwhile. 0.6.0 did not.

**Cause.** Such a history is in doubt until its last message. The doubt ended 12 s after its start, or at a stop, and the messages then passed for a new publisher's.

**Fix.** Each message stamped within the known life of its GID renews the wait. At a stop, a history that has only such messages is left for the next run.

**Cost.** A new publisher's history is lost if it has an old one's GID and stamps within that one's life, the bridge stops during the doubt, and the publisher no longer has it at the next run. A history that breaks off for 12 s is still saved twice.

**Test.** `tests/bugs/fixed/bridge-repeats-slow-history.py`.

[Stored marks](bridge-doubts-history-until-its-end.md) have replaced the rule for a stop.
