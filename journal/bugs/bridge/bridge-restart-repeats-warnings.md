# The bridge published living time-sensitive messages again

**Found by** a model tester of clients and connectors.

**How it showed.** A subscriber got five warnings that live for 30 s twice: after a restart of the bridge, and when it joined the domain anew for an unrelated program.

**Cause.** Each participant subscribed to the node from the beginning, and nothing said what the last one had published.

**Fix.** The last published `seq` of each boot outlasts the participant, in the same form as [for backlogs](bridge-repeats-history-after-new-disk.md). It is stored at a stop,
and for `all` types also behind each message, without holding up the next. A token was the other way, but one of an earlier team would make the subscription wait.

**Cost.** A program that was frozen past its lease no longer gets the living messages that it missed.

**Left.** After SIGKILL, the messages since the last store come again while they live. That is the window of [the unacknowledged batch](bridge-repeats-unacknowledged-batch.md), or for
a `latest` type its one current value.

**Test.** `tests/bugs/fixed/bridge-restart-repeats-warnings.py`, also with `--freeze`.
