# After a caller's restart, its new commands expire for some seconds

**Found by** a model tester. Releasing each command by its caller had caused it.

**How it showed.** At five a second with 3 s each, over a relay, the first 7 to 14 after the restart never ran. 0.6.0 lost none.

**Cause.** The caller gets the robot's whole living stream again before it sees a new question.

**Fix.** [The handshake](../../commands-handshake-outside-streams.md) now travels outside every stream.

**Cost.** A new item in frames.

**Test.** `callers-restart-drops-later-commands` was an expected failure, and held in ten runs of ten.
