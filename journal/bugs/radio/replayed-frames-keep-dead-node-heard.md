# Replayed frames keep a dead node heard

**Found by** a model tester.

**How it showed.** 40 s after a node had died, status called it `one-way`, and counted no frame as replayed. `rille retire` refused.

**Cause,** from reading. `Links::receive` in `crates/link/src/lib.rs` sets `newest` and `arrived_at` before a boot is proved, and `is_arriving` believes them.

**Fix.** A node remembers the newest stamp of each of a teammate's last 32 former boots, and counts a frame that is no newer as replayed. A copy that still runs has newer stamps, and is heard as before.

**Open.** A recording of a boot that the listener has had no session with since its own start still looks like a node that is heard one way.
Its first pass cannot be told from a running node that is deaf, which must not be retired by mistake. A second pass could, by the stamps of unproved boots too. That was not built.

**Test.** `tests/bugs/fixed/replayed-frames-keep-dead-node-heard.py`. `a_replayed_boot_is_not_said_to_have_just_been_heard` is expected to fail.
