# Known fault 23: a wrong floor reaches beyond its key

**Found by** reading, and by model testers of clients and of values.

**Fixed.** A wrong `after` on a [`none` write](bug-local-records-advance-clock.md) now affects only its key, and a [foreign token](bug-foreign-token-stops-reads.md) nobody else.

**What stays.** A wrong `after` on a shared time-sensitive write moves the team's clock for those types. Until the wall clocks have caught up, of two writes that have
not heard each other the later need not win. And a wrong floor under the node's own name makes the node catch up once.

**Why.** A floor names no boot. In one history it is made up, and in another it is true and the disk was put back without a sign. The node is the same in both.
In the second it must stamp the write above the floor and stop answering, or values go back. Refusing the write would stop a rover's poses after a disk fault.

Keeping the high version to its key would be a fix for the first part. But listeners and tokens order an origin's boots by the highest version over all keys, so
the next boot's records would pass for old ones. That takes another way of ordering boots, in frames and in tokens, and was not attempted.

**Tests.** `tests/bugs/open/known-23-wrong-floor-moves-time-sensitive-clock.py`, which is expected to fail.
