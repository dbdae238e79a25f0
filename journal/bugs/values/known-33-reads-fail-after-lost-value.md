# Known fault 33: a client that has seen a lost value cannot read its key

**Found by** the swarm, and shown on real nodes by a model tester of values.

**How it shows.** A client writes a key while its node is alone, and the disk is replaced. The node catches up with the value before. That client's `get` of the key
fails with "catching up", and so does its `scan` when it reaches the key's page. Other clients are not affected.

**No fix.** The value is on no disk, so a read has three answers. The older value is a regression. "No value" is one too, and a scan that left the key out would have a mirror
drop a key that every node has. The refusal is what floors are for. Nor can the node ever say that the value is gone for good: a history in which a backup or a sleeper has it looks
the same. Writing the older value again above the floor would only hide the regression, from every client.

That holds even once every teammate has said that it lacks the value. In one history no copy is left. In the other the replaced disk, or a backup of it, is put back tomorrow, and the value wins again.
All running nodes are the same in both. And in both the client has acted on the newer value, so the older one takes it back. Only its program knows whether that is harmless, and it says so with `forget_floors`.

**What changed.** The error told the client to wait, for something that might never come. It now names the two ways on: write the key again, or forget its floor. A scan goes on
where it was after either.

**Tests.** `tests/bugs/assumed/known-33-reads-fail-after-lost-value.py`, and
`test_a_scan_that_a_lost_value_stops_goes_on_once_its_floor_is_forgotten` in `python/tests/test_endings.py`.

It is now [an assumption](../../impossible.md), and no open bug.
