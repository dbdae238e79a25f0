# An upgrade drops the commands that wait

**Found by** a model tester. Releasing each command by its caller had caused it.

**How it showed.** The call ends as unknown, though a program serves in time.

**Cause.** 0.6.0 noted no boot as one whose commands may be released, so they pass for those from before a disk fault.

**Fix.** [The handshake](../../commands-handshake-outside-streams.md) takes those boots from the stream's lineage, which 0.6.0 has too.

**Cost.** None.

**Test.** `upgrade-drops-waiting-command` was an expected failure, and held in ten runs of ten.
