# `chown -R` after a crash drops the caller's waiting commands

**Found by** a model tester. 0.6.0 loses them too.

**How it showed.** The robot came in time, and never ran the command.

**Cause.** The files then look as after a restore in place, and a restored disk may have forgotten a release.

**Fix.** None. In one history the caller is killed and gets `chown -R`. In the other it goes on to release the command, and a backup is copied over its files, while the robot has its image put back. The second must not run it again. The manual now says so.

**Cost.** None.

**Test.** `chown-drops-waiting-command` is expected to fail. `a_command_does_not_come_again_when_its_caller_has_forgotten_the_release` plays the second history.
