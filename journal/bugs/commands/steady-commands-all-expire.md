# Commands that came faster than one a round trip all expired

**Found by** a model tester. Releasing each command by its caller had caused it.

**How it showed.** Of 200 commands at 10 a second over a link of 100 ms, about 20 ran. A Python program that polled once a second got 8 of 50.

**Cause.** Each question was for the oldest living command. Once the queue was a timeout long, that expired before its answer.

**Fix.** Questions and releases are for ranges. A crash loses all that was asked for, and 0.6.0 kept a slow program's queue through a crash, so always asking for all would have been a loss too. A node asks for one, and for the whole queue once answers have held that up for half a second more than the program has.

**Cost.** A crash amid such a stream loses the commands of the last question.

**Test.** `steady-commands-all-expire` and `python-poller-runs-no-command` each failed before the fix, and held in ten runs of ten after it. Three tests in `calls/commands.rs` play ranges across faults; they were not run on the old code.
