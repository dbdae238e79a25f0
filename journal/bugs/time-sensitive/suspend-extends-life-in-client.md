# A record outlived its expiry in a client, by the error of a suspend

**Cause.** The node [allows for that error](suspend-is-mismeasured.md) only in the records that it still holds.

**Fix.** A record or command carries the host's time in suspend when it was read. If that has grown, the client takes off as much again, and a second at least. It cannot count the suspends,
but a kernel that errs by up to a second counts at least a second for each that it counts at all. A subscription does not use that bound, which would make a gap of an alert that has half its life left. It resumes from its token, and the node dates the record anew. A Python scan reads the key again.

**Rejected.** A note that the client makes when a record arrives misses a suspend while that is in the socket. One that it makes before its request would drop the commands of a long wait.

**Cost.** Four clock reads for each check. A kept record's `is_expired` is early by the length of the suspend. `rille_record` has grown, so C programs must be rebuilt.

**Test.** `suspend-extends-life-in-client`. No host was really suspended.
