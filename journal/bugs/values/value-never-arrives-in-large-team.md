# One value never reaches one node of a large team (open)

**Found by** the swarm, in seed 7710892.

**How it shows.** One of 31 nodes still lacks a teammate's bulk `latest` value 25 minutes after the faults have ended.

**Cause.** Traced only in part. It is a plain hole, which the repair of `latest` values has no part in: n4 lacks bytes 1408..1440 of n9's run of `latest.key.3`.
From 330 s on, all 30 teammates are its neighbours, hold those bytes, share the type with it, and have its prefix as 1408. They ask it about the run
about every 32 s, and it answers. The bytes are last sent at 263 s, in a mix of at least four segments. Nobody sends them again by 628 s, though the air has
almost no other bulk. Why the stripe's owner does not is unknown. Next, log `Lottery::draw` and `Surveyor::push` for that range on every holder.

**Tried.** The other holders should step in after `Lottery::patience`, which is about 106 s in this team. But after 30 s of silence `follow_up` takes n4 out of `known`
to ask it, and `take_summary` then resets `moved_at`, though the prefix has not moved. So by the code `is_stalled` cannot come true where the patience is over 30 s.
A build without that reset, from 200 s on so that the same hole arises, still lacked the value at 628 s. So that is not the whole cause, and the change was not kept.

**Test.** `crates/sim/tests/sim/still_late.rs` plays `late/value-never-arrives-in-large-team.toml`, and expects it to fail.
