# A slow disk made poses and warnings late

Found by a model's measurements. **It is open for warnings, and for poses at some meetings.**

**How it showed.** With fsyncs of 300 ms, four in ten time-sensitive deliveries were late.

**Cause.** A record left only after the running commit and its own.

**Fix.** Brief values [leave before their fsync](../../unsaved-values.md). That entry has the costs, and what was tried for the rest.

**Tests.** `core/tests/calls/unsaved.rs`, `sim/tests/sim/slow_disks.rs`, the swarm's focus `crashes`, and `slow-disk-holds-poses`. `slow-disk` and `slow-disk-meets-faster-clock` are expected to fail.
