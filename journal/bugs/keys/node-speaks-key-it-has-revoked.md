# A node spoke a key that it had revoked

**Found by** a model tester.

**How it showed.** A directory from `rille init` during the change was copied onto a robot, and the lost rover read again.

**Cause.** Only commands looked at `team.key.revoked`.

**Fix.** A start or reload ignores a revoked old key and refuses a revoked present one. `rille key end` on the team's directory ends the change in the stopped directories inside it too.

**Cost.** None.

**Test.** `node-speaks-key-it-has-revoked`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
