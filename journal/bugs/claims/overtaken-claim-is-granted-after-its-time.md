# A claim with `within` was granted after its time

**Found by** a model tester of the clients, on 0.8.0.

**How it showed.** Claims with `within=2` waited 5 s for their node, and another program asked for `held()`. All 24 were granted after 5.3 s. Without `held()`, all were given up.

**Cause.** `held` and `my_tasks` overtake every earlier call on a task. `ask_in_order` (Rust, C and the command) and `_ask` (Python) then send it again with a new `called_us` and the whole `within_us`, and `time_left` counts from that. `claim_any` takes the same path.

**Fix.** Both clients take the time that has passed off `within_us`. The page for other clients says so too.

**Test.** `overtaken-claim-is-granted-after-its-time`.
