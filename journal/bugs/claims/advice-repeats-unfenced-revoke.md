# A `rille revoke` that timed out told the operator to repeat it

**Found by** a model tester of the clients.

**How it showed.** The first revoke took effect later, and another rover claimed the task. The repeat took it from that one.

**Cause.** All commands about tasks gave one advice, and so did the manual, for `put` too.

**Fix.** A revoke without a fence says to look at `rille claims`, and to revoke again only with one. The manual names both exceptions.

**Test.** `a_revoke_that_times_out_advises_a_repeat_only_if_it_has_a_fence` in `tests/client/endings.rs`.
