# A record could outlive its expiry by the error of a suspend

**Found by** reading. Many hosts measure a suspend with a clock that ticks once a second. No real suspend was tried.

**What would not do.** Adding a second to the clock puts its stamps ahead of teammates' anchors, and breaks all that needs the least time that has passed, such as dating and the running time.
Treating a suspend as a power cut drops the records that a sleeping rover carries for others.

**Fix.** The driver tells the node its clock's time in suspend. When that has grown, each record, birth note and anchor becomes a second older. The total is saved, so a suspend counts once, also if the node was not running.
A listener loosens an anchor by a second if it dates a frame after its arrival, which shows that a teammate's suspend was measured too long.

**Cost.** Each suspend takes a second of the life of the records that its node holds.

**What remains.** A record that is already in a client, or a write that is still there.

**Several suspends** counted as one if the node was stopped or frozen meanwhile. It now reads their number from `/sys/power/suspend_stats/success`. Where it cannot, and has not looked for 2 s of running time, it takes one for each second of suspend.
To date the records as after a power cut instead would lose the short-lived ones, and all of a rover that wakes alone. No host here has that file, so its reading is untested. A write that was on its way to the disk lost only one second, until [a later fix](unsaved-write-loses-one-second-for-many-suspends.md).

**Dates across a power cut** had the same error if a clock on their way was suspended. Each reading now has its clock's count of suspends, and a date loses a second for each that it crosses.
Taking off all of a clock's suspends would be simpler, but costs a laptop that has had a hundred 100 s. A host that has been suspended sends the count, in 2 bytes a frame.
A suspend that follows both a record and its node's last sighting of a teammate counts twice after a power cut.

**Why the second stays lost.** A node holds a record of 20 s, and its clock says that a suspend took 3 s. In one history that is exact, and in the other it took 4 s.
Its disk and clock are the same in both, and at 19.5 s by that clock the record lives only in the first. A teammate's clock could tell them apart. Nothing asks it yet.

**Tests.** `suspends.rs`, each seen to fail without the fix. The listener's rule has no test, since the tests' nodes share a clock.
