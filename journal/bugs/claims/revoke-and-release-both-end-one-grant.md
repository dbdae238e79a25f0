# A release and a revoke both end one grant

**Found by** a model tester's record check. 0.6.0 has it too.

**How it showed.** In 38 of 1,056 races the release was done and the revoke had taken the task. No task was granted twice.

**Cause.** A job answers from what it has proposed. Both propose the same value, so neither can tell whose was chosen.

**Fix.** None tried yet. The design: a free value names the ballot that first freed it. A job that finds another's answers as if it had come second, and one that finds a later grant says that the outcome is unknown. That changes the saved and sent values, and the models.

**Cost.** None.

**Test.** `revoke-and-release-both-end-one-grant`, which is expected to fail.
