# A value whose base was dropped waited for a copy that its full origin could not write

## Who found it
A model tester of [the cure for deleted values that jammed full nodes](deleted-values-jam-full-nodes.md), which caused it.

## How it showed
While two nodes were apart, one deleted a tile and the other rewrote it as a delta. Both were short of room. When they met, the deleter had no value
for the key, and the writer's wait did not end.

## Cause
A node that is short of room drops deleted bases at once, and counts on repair. Repair writes its copy to the sender's log, and asked for the room of a new write.

## Fix
A full node lends the copy the room that it keeps for draining (`store/loans`), and voids it once every neighbour has it or has no room for it. One large copy is
lent at a time. Sending a copy without writing it was not built: every part of `bulk` reads runs from the log, and a restart would leave a hole that nobody could fill.

The deleter also said `in_step`. That was true as the API defines it, since it had been level earlier in that boot. After a restart it does not say so until it has the value.

## Cost
A large copy can hold up a transit or mission-critical writes on a full node while it crosses. A neighbour without room is offered one every 30 s.

## Test
`a_full_origin_replaces_a_dropped_base_and_gets_the_room_back` and the test after it in `crates/core/tests/calls/deltas.rs`, and
`tests/bugs/fixed/full-origin-cannot-replace-dropped-base.py`.
