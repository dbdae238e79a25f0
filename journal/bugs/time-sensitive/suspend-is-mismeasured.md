# A record could outlive its expiry by the error of a suspend

**Found by** reading. Many hosts measure a suspend with a clock that ticks once a second. No real suspend was tried.

**What would not do.** Adding a second to the clock puts its stamps ahead of teammates' anchors, and breaks all that needs the least time that has passed, such as dating and the running time.
Treating a suspend as a power cut drops the records that a sleeping rover carries for others.

**Fix.** The driver tells the node its clock's time in suspend. When that has grown, each record, birth note and anchor becomes a second older. The total is saved, so a suspend counts once, also if the node was not running.
A listener loosens an anchor by a second if it dates a frame after its arrival, which shows that a teammate's suspend was measured too long.

**Cost.** Each suspend takes a second of the life of the records that its node holds.

**What remains.** A record that is already in a client, or a write that is still there. And a date across a power cut that rests on a clock which was suspended, unless the allowance for drift covers it.

**Tests.** `suspends.rs`, each seen to fail without the fix. The listener's rule has no test, since the tests' nodes share a clock.
