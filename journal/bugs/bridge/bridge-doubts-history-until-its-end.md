# A history was in doubt until its last message

**Found by** a model tester, and by reading. [An earlier fix](bridge-repeats-slow-history.md) left it.

**How it showed.** A `KEEP_LAST` history that broke off for 12 s after a restart was saved twice. At a stop, one that looked old was given up, though it could be a new publisher's.

**Cause.** Only the marks of a publisher's first and last message outlasted the bridge.

**Fix.** The marks of a topic's last 16,384 messages are appended to a file, so the first message of a history proves it old or new. The exception at a stop is gone:
what is still in doubt is saved. Marks at doubling distances were rejected, as half a history can lie between two.

**Cost.** Up to about 1 MiB for each transient-local topic, and a write without fsync for each batch. A history that begins before those marks is in doubt as before,
and is saved twice if it breaks off or the bridge stops.

**Test.** `bridge-repeats-slow-history --frozen`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted.
`a_stop_during_a_history_neither_loses_nor_repeats_it` uses the new marks, so it was not run on the old code.

[Marks for each publisher](bridge-crowded-history-saved-twice.md) have replaced those for a topic, and the rule for a stop.
