# Relays left a large value to an origin that the listener heard faintly

**Found by** a model tester of [the fix for two slow neighbours](bug-two-slow-nodes-get-no-version.md), which caused it on radios with broadcast.

**How it showed.** A node had two good relays, and heard a fifth of the origin's frames. Of a map that was rewritten each second it had no version a minute after the last write.

**Cause.** Each side left the bytes to the other. An origin sends nothing to a faint listener that has a better way. The relays left a spared record to any origin that was linked with the
listener, however faintly.

**Fix.** The origin goes first only for listeners that hear it well.

**Cost.** Two relays that spare one record may both send it to such a listener.

**Test.** `relays_leave_nothing_to_an_origin_that_the_listener_hears_faintly` in `crates/core/tests/calls/level.rs`. Without the fix, none of its three cases has any version.
