# On a slow disk the bridge delivered no warnings

**Found by** a model tester of the bridge's fixes.

**How it showed.** With an fsync of 30 ms and 50 warnings a second, none arrived after the fifth second.

**Cause.** The outbox, which fixed the loss of waiting messages, wrote warnings one at a time and never dropped one for its age.
Its queue grew until all that it wrote was dead.

**Fix.** Expired messages are dropped and logged. Those that wait share a write, if they arrived within an eighth of their expiry.
A refused batch is tried again one by one.

**Cost.** A message can count as up to an eighth of its expiry older than it is.

**Test.** `tests/bugs/fixed/bridge-slow-disk-silences-warnings.py`.

A model tester saw by reading that such a batch was written again, one by one, after `OutcomeUnknown`, which could repeat warnings. It is now dropped
and logged, like a single one. That takes a node that is back within 20 ms; nobody has shown it, and it has no test.
