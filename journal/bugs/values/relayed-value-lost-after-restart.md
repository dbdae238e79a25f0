# A restarted node never got a value that a relay had offered first

**Found by** a model tester of time-sensitive records.

**How it showed.** A node restarted, and heard a relay before the origin. It was then beside the origin for 7 s of the value's life, and never showed it.

**Cause.** Before its crash the node may have shown a newer value, so it shows one from before its boot only on the origin's word. It
dropped the relay's copy, but acknowledged it, so the origin sent none.

**Fix.** The node forgets such a value as soon as its origin is a neighbour, and so asks for it again. Not acknowledging it at all would have
the relay send it for as long as it lives.

**Cost.** One more copy of the value. A node that never meets the origin still does not show it, if it lives for 10 s or less.
It was measured with the other changes of admission and relaying: `rille sim`, seeds 1 to 5, as `picture_share` / `delivered_share`.
`kestrel-short` stayed at 82.4 / 76.1, `patchy-short` went from 86.2 / 78.4 to 86.5 / 78.5, and `tube-short` from 71.9 / 47.8 to 72.0 / 47.8. None was late.

**Test.** `crates/core/tests/calls/urgent/air/restarts.rs`.
