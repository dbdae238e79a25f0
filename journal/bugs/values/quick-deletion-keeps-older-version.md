# A writer kept the earlier version of each key that a teammate deleted promptly

## Who found it
A model tester of long workloads.

## How it showed
One of three nodes was off. Another wrote a draft and a final version of each tile, and the third deleted the key as soon as it had that. With one live key,
the writer's budget of 4 MiB was full at tile 51.

## Cause
The draft waited for a teammate to have its successor. The tombstone came in the same half second as that acknowledgement, and voided the successor. So the
acknowledgement proved nothing, and the draft waited for every teammate.

## Fix
A teammate's tombstone is on two disks, so a record that it supersedes goes. The entry keeps the key for that. Looking only when the acknowledgement
came left one draft in twenty, since the mark of what is skipped can come before the tombstone.

## Cost
One read of such a record. A version of a key that is not deleted still waits for everybody if its successor lies among skipped bytes when it is acknowledged.

## Test
`a_version_goes_if_a_teammate_deletes_its_successor_at_once` in `crates/core/tests/calls/deletion.rs`, and `tests/bugs/fixed/quick-deletion-keeps-older-version.py`.
