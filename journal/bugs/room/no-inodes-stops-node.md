# A disk out of inodes took the whole node down

## Who found it

A model tester of long missions.

## How it showed

Another program used up the inodes. At the next seal every commit failed, and so did poses, claims, reads and status.

## Cause

A sealed tail needs a new file before any further commit, and the room counted only bytes.

## Fix

With fewer than four free inodes the log does not seal, and offers only the room for time-sensitive records and claims. Status names the
inodes. If they go during a seal, or went under 0.4.0, the reserve's file is renamed to be the next segment.

## Cost

One `statvfs` at each tick and before each seal. Meanwhile the tail grows, to at most 256 MiB, which the next start reads whole. The node
prunes as on any full disk.

## Tests

`a_disk_without_inodes_stops_only_bulk` in `crates/core/tests/calls/budget/reclaiming.rs`, and
`commits_go_on_when_the_last_inodes_are_taken_during_a_seal` in `crates/log/tests/log/room.rs`.
