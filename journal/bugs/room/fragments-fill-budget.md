# The pieces of superseded values stayed for good

**Found by** a model tester who checked a record of requests.

**How it showed.** One key of 6 kB was rewritten at 20 Hz for a minute. A listener that lost 30% of the frames then had 2.6 MB of its 4 MiB taken, and refused a finding of one byte for good.

**Cause.** The broken invariant: *each byte that a `latest` run holds belongs to a value that will be superseded.* A void takes only the bytes that a node still needs. The pieces
that had come before it were no whole record, so they never entered the table, and pruning leaves such runs alone.

**Fix.** Entering a run's records voids what is held of each gap. When room is short, a search of 256 KiB a tick does the same once in each boot for what is entered
already, which heals the disks of earlier versions.

**Cost.** A teammate that lacks just those pieces is told to skip the value, where it could have finished it. A node that is short of room reads its values once in each boot.

**Tests.** The two whose names start with `the_pieces` in `crates/core/tests/calls/budget/reclaiming.rs`.
