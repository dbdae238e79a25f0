# A release and a revoke both end one grant

**Found by** a model tester's record check. 0.6.0 has it too.

**How it showed.** In 38 of 1,056 races the release was done and the revoke had taken the task. No task was granted twice.

**Cause.** A job answers from what it has proposed. Both propose the same value, so neither can tell whose was chosen.

**Fix.** A value keeps its last four revocations, each with its node, through later grants. Naming only the ballot that freed the task was considered: a release that a quick claim overtakes would then end as unknown, which is common.

**Cost.** A task that has ever been revoked is claimed without an intent, in four trips for three, and its facts are up to ten bytes longer while its fencing numbers are small. A call that four later revocations overtake ends as unknown.

**Tests.** `of_calls_that_race_to_end_a_grant_exactly_one_is_told_that_it_has` was seen to fail with the old answer. The oracle has the rule too. `revoke-and-release-both-end-one-grant` held in ten runs of ten.
