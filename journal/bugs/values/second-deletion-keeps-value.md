# A deleter kept the values of reused keys while any teammate was away

## Who found it
A model tester of long workloads.

## How it showed
One of three nodes was off. Another wrote tiles to 20 keys in turn and deleted the older ten. With 180 kB live, its budget of 4 MiB was full at write 134.

## Cause
A superseded record waits for one teammate to have its successor, in an entry that was keyed by the successor alone. A tombstone supersedes several
records. The first took the entry, and the others waited for every teammate.

## Fix
The key names both records. Entries of earlier versions are read as before.

## Cost
A few bytes more in each such entry, until it is acknowledged.

## Test
`all_that_a_deletion_supersedes_goes_once_one_teammate_has_it` in `crates/core/tests/calls/deletion.rs`, and `tests/bugs/fixed/second-deletion-keeps-value.py`.
