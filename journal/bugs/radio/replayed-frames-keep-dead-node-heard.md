# Replayed frames keep a dead node heard (open)

**Found by** a model tester.

**How it showed.** 40 s after a node had died, status called it `one-way`, and counted no frame as replayed. `rille retire` refused.

**Cause,** from reading. `Links::receive` in `crates/link/src/lib.rs` sets `newest` and `arrived_at` before a boot is proved, and `is_arriving` believes them.

**Test.** `tests/bugs/open/replayed-frames-keep-dead-node-heard.py`.
