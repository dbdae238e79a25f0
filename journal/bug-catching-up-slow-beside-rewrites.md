# A new disk refused reads for minutes while some of many keys were being rewritten

## Who found it
A model tester of long workloads.

## How it showed
40,000 keys at 3 Mbps, of which a teammate rewrote 500 a second. A node on a new disk had the data within seconds, and was still catching up after 80 s.

## Cause
The node [matches](bug-catching-up-never-ends.md) its values with a neighbour's. The two trees differ by every key that was on its way, so thousands of buckets are
walked. Eight were asked about at once, and the listings rode in reports of 150 bytes, eight a second.

## Fix
Up to 128 buckets are open, by the radio's rate, and a backlog of such items asks for full frames as overdue summaries do. In the test the walk takes 2 s, and all of
catching up 33 s, where that took 56 s. The rest is spent before the walk, and was not traced.

## Cost
The walk's bytes come in a burst, which competes with bulk.

## Test
`an_emptied_disk_catches_up_soon_while_some_of_many_keys_are_rewritten` in `crates/core/tests/calls/level.rs`.
