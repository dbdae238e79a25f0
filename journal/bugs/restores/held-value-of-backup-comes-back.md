# A value that a backup held came back above its successors

**Found by** the swarm, in the foci `disks` and `restarts`. Version 0.6.0 does not have it.

**How it showed.** An older long-lived time-sensitive `latest` value came under a higher version, after a newer one had been seen (P4).

**Cause.** The backup was made during a hold, which then ended. The restored disk went on with that hold, and took its values for ones that no teammate has.
Since survivors outlast a restore, and rise with their floors, they were put into the new epoch.

**Fix.** A noticed restore begins a hold of its own, so earlier values keep their versions. A damaged disk still goes on with the saved hold, since it revives nothing.
The image of a new log can be put back unnoticed. Its survivors no longer rise with their floors: they can be dated only if it has met a teammate, which would have ended its hold.

**Cost.** A value that is written between two noticed restores, with no teammate met, is not put above the lost past.

**What remains**, by reading, with no test. The image of a disk that was behind and in its hold, put back unnoticed, passes for a restart, and its values rise.

**Tests.** `disks-107000125.toml` (noticed) and `restarts-107000022.toml` (unnoticed) in `crates/sim/tests/regressions`.
