# A repeated `revoke` took the task from its next holder

**Found by** a model that read the manual for unsafe defaults. An operator revoked a dead rover's task, another rover claimed it, and the operator repeated the command. A third rover was then granted the task too.

**Cause.** Without a fence, which was the default, the call meant "whichever grant there is when this arrives".

**Fix.** The node refuses a `Revoke` that names no fence, so every client gets the rule, and the command demands `--fence`. Filling in the fence that the node knows was weighed: it helps a delayed call, but a repeated one would fill in the next holder's.

**Cost.** Scripts that revoke without a fence must read it from `claims` first.

**Tests.** `repeated-revoke-takes-next-holders-task`, `a_revoke_needs_a_fence_and_is_then_safe_to_repeat`, and Python's `test_an_operator_takes_a_task_away_and_changes_the_team`.
