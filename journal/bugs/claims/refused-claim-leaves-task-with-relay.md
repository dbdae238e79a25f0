# A refused claim left its task with a relay

**Found by** a model tester. A pending claim failed with `Invalid` once its node had become a relay, yet the next claimant was told that the relay held the task.

**Cause.** A node that became a relay, or was retired, refused all its open calls, whatever they had proposed.

**Fix.** A call that has proposed something ends in `OutcomeUnknown`. That goes for releases, completions, revocations, retirements and changes of the team too. It has a status code of its own, since a client repeats a call after any code that it does not know, and the repeat would be refused.
For the same reason, a client that repeats a claim or a revocation after a restart reports such a refusal as unknown.

**Cost.** None.

**Tests.** `refused-claim-leaves-task-with-relay`, `repeated-claim-is-refused-by-relay`, and `a_claim_that_is_under_way_when_its_node_becomes_a_relay_is_not_refused`.
