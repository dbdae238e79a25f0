# A change of role that had timed out undid a later one

**Found by** a model tester. `--role relay` timed out, and `--role voter` exited with 0. When a sleeper woke, the node became a relay.

**Cause.** The first call went on waiting in its node, and the second was answered at once, since it changed nothing.

**Fix.** A change of roles is withdrawn when its caller leaves. What it has proposed by then had a majority's promises, so any later call's barrier shows an open round. That call then has a next roster chosen before it
answers. This also covers a call that a crash cut off, and a later call on another node, which replacing the earlier call in its own node would not. `sent_us` orders calls that a paused node reads out of order.

**Cost.** A change of role that times out must be asked for again.

**Tests.** `timed-out-role-change-overrides-later`, and `a_change_of_role_that_has_ended_never_undoes_a_later_one`.
