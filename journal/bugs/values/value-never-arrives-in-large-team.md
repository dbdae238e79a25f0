# One value never reaches one node of a large team

**Found by** the swarm, in seed 7710892.

**How it shows.** One of 31 nodes still lacks a teammate's bulk `latest` value 25 minutes after the faults have ended.

**First trace.** It is a plain hole, which the repair of `latest` values has no part in: n4 lacks bytes 1408..1440 of n9's run of `latest.key.3`.
From 330 s on, all 30 teammates are its neighbours, hold those bytes, share the type with it, and have its prefix as 1408. They ask it about the run
about every 32 s, and it answers. The bytes are last sent at 263 s, in a mix of at least four segments. Nobody sends them again by 628 s, though the air has
almost no other bulk. Why the stripe's owner does not is unknown. Next, log `Lottery::draw` and `Surveyor::push` for that range on every holder.

**Tried.** The other holders should step in after `Lottery::patience`, which is about 106 s in this team. But after 30 s of silence `follow_up` takes n4 out of `known`
to ask it, and `take_summary` then resets `moved_at`, though the prefix has not moved. So by the code `is_stalled` cannot come true where the patience is over 30 s.
A build without that reset, from 200 s on so that the same hole arises, still lacked the value at 628 s. So that is not the whole cause, and the change was not kept.

**Cause.** The owner did offer the bytes. But `Scheduler::advance` renewed a pause of 20 ms at each poll for as long as any teammate was oddly silent, and among 30 lossy
links one always is. That stopped all of the node's bulk. Only the pauses of `make_way` had a limit, and only if they were unbroken.

**Fix.** All causes of a pause share one account (`scheduler/pauses.rs`). Free time pays back twice its length, so a pause that is renewed a moment after it has ended counts too.
After two seconds, bulk has one second in which nothing pauses it.

**The first form of that was wrong,** though this seed passed with it. It took the time after a pause's end for free. But the pause of 20 ms lapsed between polls, and the poll that would have sent renewed it.
The case came back with the next change of frames, and on seed 1. That no figure of `crowd` had moved should have told me. A pause now lasts until a poll finds it over.
The case's own seed and seeds 1 to 5 settle in 4.0 to 4.7 minutes. With the first form they took 4.6 to 8.9, and one never did.

| seeds 11 and 12 | delivered with 0.5.0 | now | late with 0.5.0 | now |
| --- | --- | --- | --- | --- |
| `crowd` | 15.2% | 15.7% | 0 of 244,559 | 2 |
| 32 nodes with outages | 30.0% | 29.4% | 0 | 0 |
| `kestrel-wifi` | 66.4% | 65.7% | 0 | 0 |
| `patchy-wifi` | 86.3% | 85.8% | 0 | 0 |

"Now" includes other changes of 0.6.0. The two late records were not traced.

**Pauses for a queue** count a fifth. At the full price, 20,953 of 82,060 records were late in nine seeds of `faded-channel-is-late` with 10% loss, against 14,346 with 0.5.0.
I guessed that the summaries in the turn's home frames were the cause, but keeping them out gave 21,958. It is the bulk itself. At a fifth, 14,255 are late.

**Also tried.** An odd silence can be made rarer among many links: divide its chance by their number over seven, and count in the teammate's own pace. On those seeds that raised the delivered
share of `crowd` from 15.2% to 31.6%, and that of the team of 32 from 30.0% to 49.4%. But 3 of 244,559 records of `crowd` were late, and none before. So it is left out until those are explained.

**The other holders now step in too.** When the case failed again under the first bound, all 30 teammates owed one node 32 bytes for minutes. With an answer no longer taken for progress, and nothing else changed,
that build settled in 12.6 minutes, where it had not in 25. So the reset of `moved_at` is gone as well.

**Tests.** `regressions/value-never-arrives-in-large-team.toml`, and `a_third_of_the_polls_find_no_pause_though_each_renews_it`.
