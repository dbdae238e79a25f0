# One recorded frame stopped a node's claims

**Found by** a model tester of time-sensitive records.

**How it showed.** A frame of an earlier boot was sent back to its node every 10 s, without the key. No claim was answered, and status said
that another robot ran the node.

**Cause.** Any frame in the node's name from another boot was taken for a running copy's.

**Fix.** A recorded frame changes nothing. Such a frame counts only if it echoes a stamp from the last 15 s of this boot: this node's own, or
a teammate's whose clock is known. With broadcast a node echoes its namesake's frames, so two copies prove themselves to each other even with
no teammate near. Without that proof, status only says that the frames come, and what they may be.

The other uses of a frame without a session were read for the same mistake. One had it: a recording of a teammate's boot with another list of
nodes marked the teammate as having that list. Its echo must now be newer than the session's. The rest hasten or redirect greetings, or pause
bulk for a meeting within the usual quarter of the time.

**Cost.** A copy that hears neither this node nor any of its neighbours no longer stops this node's claims by its frames alone. Its claim
messages still do.

**Tests.** `crates/core/tests/calls/urgent/air/recordings.rs`.
