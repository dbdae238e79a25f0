# After a restart, poses wait for the lead of another type

**Found by** two model testers who reviewed the [pacing of bursts](burst-of-poses-beats-later-write.md), which made it worse.

**How it showed.** A node was restarted during a burst of 20,000 keys. A pose, of another type, was then answered after 14 s. A busy bulk key cost poses 2 to 3 s.

**Cause.** One lead was saved for the whole node, and every write that was ahead of the wall clock inherited it. After a restart all time-sensitive writes are.

**Fix.** Each time-sensitive type saves and inherits its own lead.

**Cost.** Such a pose is answered while its version is still ahead, by [no more than after any restart](../waits/fast-type-keys-wait-after-restart.md).

**Tests.** `a_restart_passes_a_lead_on_to_no_other_time_sensitive_type`, `tests/bugs/fixed/restart-in-burst-stops-poses.py` and `poses-wait-for-other-keys-lead.py`.
