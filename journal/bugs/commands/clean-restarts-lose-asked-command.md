# Two clean restarts lost a command that had been asked for

**Found by** a model tester. Releasing each command by its caller had caused it.

**How it showed.** A boot in between served only another type, and the command never came.

**Cause.** Only the last clean stop was kept, so the first passed for a crash.

**Fix.** The last 32 are kept.

**Cost.** None measured by itself.

**Test.** `clean-restarts-lose-asked-command` failed before the fix, and held in ten runs of ten after it.
