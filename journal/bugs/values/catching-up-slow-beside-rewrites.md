# A new disk refused reads for minutes while some of many keys were being rewritten

## Who found it
A model tester of long workloads.

## How it showed
40,000 keys at 3 Mbps, of which a teammate rewrote 500 a second. A node on a new disk had the data within seconds, and was still catching up after 80 s.

## Cause
The node [matches](catching-up-never-ends.md) its values with a neighbour's. The two trees differ by every key that was on its way, so thousands of buckets are
walked. Eight were asked about at once, and the listings rode in reports of 150 bytes, eight a second.

Before that, the values themselves crawled at 10 kB a second. Rewrites had cut the run into slivers. A survey ends after a few pieces for each listener, and
counts what lies behind only from where the last listener's search ended. Another listener was at the run's end, so the origin saw less than a frame to send, and waited for more.

## Fix
Up to 128 buckets are open, by the radio's rate, and a backlog of such items asks for full frames as overdue summaries do. A search that ends among slivers counts a few
frames of what lies behind it. In the test catching up took 56 s, with the first change 33 s, of which 2 s are the walk, and with both 20 s. The tester's script took 66 s with the first and 52 s with both,
once each on a busy machine, so this is still slow. Only `latest` runs count so, since only they are cut by voids.

## Cost
The walk's bytes come in a burst, which competes with bulk.

## Test
`an_emptied_disk_catches_up_soon_while_some_of_many_keys_are_rewritten` in `crates/core/tests/calls/level.rs`.
