# A topic that becomes transient-local saves its history twice

**Found by** a model tester.

**How it showed.** The teammate had 0-9 and 0-10.

**Cause.** A volatile topic keeps no marks of its messages, so nothing proves a repeat.

**Fix.** None tried. Marks for every bulk `all` topic would give the proof.

**Cost.** None.

**Test.** `bridge-saves-history-twice-after-qos-change`, which is expected to fail.
