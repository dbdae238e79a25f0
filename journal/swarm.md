# What the swarm found

The aim was no failure but lateness (P6) in `rille sim --swarm`. Any change to timing moves the failures to other
seeds, so each was diagnosed with the binary that failed. `--trace rille_core::store=trace` prints every run of every
node each 30 s, which explained most stuck streams at a glance. The seeds are in `crates/sim/tests/sim/swarm_regressions.rs`.
They no longer take the same path, so `crates/core/tests/calls` scripts several of the cases exactly.

## Bugs in the system

| seeds | how it showed | cause | fix |
| --- | --- | --- | --- |
| 366, 533, 311, 748 | Records or claim answers never came after damage or a rollback, under a budget. | Peers had pruned the hole, and said so only when a run was introduced. | They answer a reminder with what they have pruned. A node skips what all holders in range have pruned. An inquiry could stand for ever, when a far node still held the bytes behind a relay that had pruned them. |
| 730 | Damage at 3 ms lost records written 8 s later. | The first commit held the type numbers. Without them every run was nameless. | A type's number is a hash of its name. An own run's entry is repeated in each commit that adds to it. Nameless bytes are freed. |
| 585, 792 | No room for over 5 s after a full disk was freed. | Each commit's end put back the free space that it had started with. | A look during a commit is repeated after it. |
| 588, 36, 934 | "Replicated" for a record that became a gap. | A peer's prefix passes holes. The origin checked only the record's last byte, and a restored disk forgets the holes that it signed for. | The origin checks the whole record. For an earlier boot's record it asks a neighbour (`bulk/vouch.rs`). |
| 7535 | "Expired" for a sound record. | That check of the whole record took a damaged read for a hole. | It waits for the repair. |
| 496 | "Expired" for a record that everybody had pruned. | That new question was put to a wiped peer. | A pruned record needs no answer. |
| 813 | Later records overtook earlier ones. | A wholly lost run was taken for the first of its stream. | `Ancestry::Lost`, which is read after the other chains. |
| 300, 1157 | The team never got a `latest` value that its origin had. | Peers had been told to skip it for a successor that was then lost. One rollback is enough. | A disk that learns that it is old sends its unconfirmed values again, under their own versions. A higher version would have beaten a successor that survived. |
| 411, 1154, 1395, 2229 | An old value came back above a newer one. | A restored backup took a later chain for a lost past, and stamped its values above it. | Boots are ordered by ancestry and by witness records (`store/values/past.rs`), and nothing is stamped until the known past is here. |
| 1005, 1474 | A read gave nothing, despite the client's floor. | The table still listed a value that damage had taken. | Such a value is left out, so the floor refuses the read. |
| 83 | A time-sensitive value regressed after a wipe. | A write in flight was stamped above the write after it. | Those after it are stamped too. |
| 979, 1451 | The same, in version only. | The board forgets a key soon after it expires. | A subscription keeps the highest version of a stream's other boots. |
| 5289, 5681 | A gap in place of a living record after a wipe. | A record overtook those before it, which were outranked and about to be sent again. | It waits for its own second copy. |
| 4910 | A gap for a record that another node then got. | An inquiry outlived the boot that had signed it, and a backup brought the bytes back. | A restart cancels the origin's signature at its neighbours. A hole that has been given up stays a gap. |
| 463, 1152, 76 | A gap 0.2 s after the write. | A delayed greeting left a loose anchor, so fresh parts looked expired and were acknowledged. | Such a part is ignored, and comes again. |
| 1328, 1787, 2373 | Nothing moved after a partition, under a budget. | Each node was full of its own records, and could take no other's. | Writes leave transit room, in which the team moves in step (`store/room.rs`). |
| 381, 539, 562, 251 | 13 to 28 nodes on a slow radio never settled. | Beacons alone put the next turn off for ever, and loose anchors filled frames with echoes. | The wait for a turn has a limit, and echoes back off. |
| 1421 | A write within the stated default size was refused. | `max_bytes` was rounded down. | It is rounded up. |
| by reading | `Start::Now` gave nothing, or a gap. | Its token pointed into a half-received record, and the search for the next one began anew with each frame. | It looks back up to 1 MiB for a boundary, and a search is remembered. |

Seeds 596, 501, 747, 413, 536 and 200 had stopped failing before this work, so they were not diagnosed.

## A second round: disks lost in pairs

The faults that were left showed in about one seed in a thousand. A throw-away generator of small scenarios (2 to 6
nodes, no time-sensitive types, up to 16 faults, most of them to disks) played 60 a second on 7 cores and failed in 7
of the first 10,000. Its cases are marked "dense" below. `--trace rille_core::store=trace` now also prints each value as
it enters the table, with the one that it meets. Each bug has a script in `crates/core/tests/calls` that fails without
its fix, except where the table says otherwise.

| found by | how it showed | cause | fix |
| --- | --- | --- | --- |
| audit, seed 3 | One node had a gap for a retired node's record, and the others had the record. | The inquiry did not wait for the retired node. It came back 0.2 s after its retirement, and gave the bytes to nodes that had signed while the last one gave them up. The first guess, that it was not counted as a holder, was wrong. | A signature goes with a durable pledge not to take those bytes from the retired. |
| dense | A retirement never took effect. | The operator's node had a damaged claim message. The inquiry into that hole waited for the dead node. | An origin gives up its own claim messages alone. A snapshot makes up for them. |
| 30885, 31440 | A write after a wipe was nowhere. | The lost past entered the table while that write was being committed, so the write before it was stamped again, or none. | A value from the past waits for writes of its key. |
| 31714 | One node kept an old value. | It alone held that value. The origin had been told to skip it, so it never stamped above it. | The holder writes an *objection*. |
| dense | An old value came back above one that a client had seen. | Stamping took the next version of the clock, which was above a lost successor. | It takes its rival's version + 1. |
| dense | A backup beat a later boot. | That boot's witness lay behind the value that waited for it. | Witnesses are entered first, and a backup waits until it is level. |
| dense | A regained past was never entered. | It waited for a boot that only a receipt had named. | Runs without a known byte do not count. |
| dense | An older disk's value beat two newer ones. | The newest was in a part that a rollback had taken, and counted as nobody's. | It stands with the disk that it forked from. |
| dense | "Replicated" for a value that no peer had. | Only `all` records of earlier boots were vouched for. | Values are too, and are sent again if the neighbour lacks them. |
| 496, 100789 | "Expired" for a replaced value. | My first version of that followed only successors on one chain. | Any current value with no lower version stands in. Only the seeds pin this. |
| 112121 | A neighbour denied a record that it held. | Its search stopped at a fragment that looked like the start of a longer record. | It looks on. A unit test in `store/reader.rs`. |
| 100209, dense | Nodes disagreed on a key for good. | One had skipped the value for a successor that was lost on two disks. This was a stated limit, but it came up in the first 300 fresh seeds. | *Doubts* and *rescues* (`store/values/doubt.rs`). |
| 110338 | Only the origin had a saved value. | It had voided the value for an unsent successor, and was rolled back to between the two. Nothing showed it that. | A writer's void says how far the run goes. |
| 8907 | Later records came first. | Two pieces of a chain had each lost a link. | Each run says how many precede it. The seed had stopped failing, so the script was written from its faults. |
| dense | A gap came before earlier records. | An inquiry ended in the first frames of a contact, before the rest of the stream was known. | A run of unknown ancestry is signed for after 4 s. No script pins this. |
| 100739 | A wiped node never got a chain back. | Questions about a run waited for the answer about its child, of which only the name was known, and nobody asks about those. | They do. Only the seed pins this. |
| 101595 | A gap for a record that others got. | They had signed and left, and a backup reached them before the void did. | A complete inquiry is told on, ahead of the run's bytes. |
| 104042 | The same. | Signatures from before a backup returned were added to a later inquiry's. I inferred that from the times; the script shows that it could happen. | An inquiry names the origin's boot. |
| dense | A replicated record was lost. | The relay's one commit that named the run had been damaged before. | It is named in two. |
| 123443 | A subscriber got neither copy of a value that was sent twice. | It passed the original while the table listed the copy, and after a rollback the reverse. | The earlier place always counts. |
| dense | A prompt subscriber was told of a gap. | While writes were refused, pruning ran between a commit and the read. | Readers that keep up are spared. |
| audit, seed 3 again | A rolled-back cursor got records after later ones. | On its empty disk it had skipped them as pruned after 4 s, while their holder was paused. | It waits 30 s for absent teammates. |

Choices that were not obvious:

- **Refusing all that a retired node sends** needs no pledge. It would throw away the records of a node that was retired
  by mistake, most of which nobody has heard of and so cannot be in an inquiry.
- **Pledging against the origin too** would close the race with a returning backup. But a signer that reaches the other
  holders only through the origin would wait for ever, and records that nobody had given up yet would be thrown away.
- **Stamping at the rival's version + 1** has a price. A client that saw a higher version of the lost past, which no disk
  has any more, is not shown the new value. That takes two lost disks, and the regression took one.
- **Sending voids only after their successors** would need no doubts, but every value would wait for the whole backlog
  of its run. Doubts cost nothing until a disk is lost, and then a few bytes for each live value, from each node.
- **Repeating an own run's link in the next boot** was built for 8907 and taken out: no test could tell it was there.

## A third round: values

Seeds 400,001 to 410,000 gave five wrong answers in bulk `latest` types. Each cause has a script in
`crates/core/tests/calls` that fails without its fix.

| found by | how it showed | cause | fix |
| --- | --- | --- | --- |
| 409223 | After a single wipe, subscribers never got a new value. | With a clock before 1970, both disks gave the key version 1. The table preferred the new one by its boot, so nobody objected, and the origin never saw the old one. But a client's floor hides an equal version. | A tie is objected to as well. |
| 407824, and 100209 on 350857e | An origin's own subscriber never got a value that the origin had. | Its token had passed the value on a disk where it was void. A backup then listed that place, so the copies did not count. Changes since 350857e had only moved the timing. | A copy counts if the token is past the listed place. |
| 401162 | A backup's value rose above a later boot's. | The boot between them was lost with its link. The disk had known of a loss 18 s before it wrote the value, and took the loose chain for that past. | Not if it had written a witness by then, and the chain is deeper than the value's run. |
| 400506, 407142 | Teammates disagreed on a retired node's key for good. | One had skipped the value for a successor that was left on the retired disk. Only the origin could answer a rescue. This was a stated limit. | Retirement raises doubts, and a holder writes the copy to a new run of the origin. |
| by reading | An origin read nothing for a key that it had sent twice. | Damage took the first place, and its teammates had only the second. | The table remembers the second place. |

- The rule for 401162 is a better guess, not a proof. A proof needs each boot to name all its unconfirmed ancestors,
  which grows with the square of the boots of a rover that is out of range. My first idea, to count from the last loss
  and not the first, would not have helped: the disk had been behind all along.
- In the first version of the copies for a retired node, each holder answered each doubt: eleven copies of one value in
  400506. A holder that has seen a copy now leaves it at that.
- Showing a rescue record itself as the origin's value would need no new run, but reads, subscriptions and pruning all
  take a value's origin from its run.

## A third round: gaps

Each has a script in `crates/core/tests/calls` that fails without its fix.

| seeds | how it showed | cause | fix |
| --- | --- | --- | --- |
| 400416, 401493 | A gap for records that one teammate had, one of them replicated. | That teammate had signed, and then got the bytes from a backup. The last signature came far from the origin, where nobody knew of its restart. | The origin signs last. |
| 400720 | A wiped node got records after a gap that lay beyond them. | It heard of a lost boot 44 ms after it started. With no other chain known, that run was read at once. | A run of lost ancestry is read 4 s after it is known as such. |
| 601343 | A subscriber never got its node's own `none` records. | Damage took the newest record of this boot's run. Holes were closed only up to the last byte that was left, so the next write lay behind one that stayed open until a restart. | They are closed as far as the boot has ever stored. |

If only the boot that began an inquiry could end it, a node that sleeps between contacts would never get its signatures
back. So the disk keeps the name of that boot, until it learns that it is an old one. A later boot waits 4 s after the
last signature, to have time to learn that. The price is one more trip to the origin for each hole.

After both fixes, the 3,871 seeds from 500,001 to 523,117 with at most 8 nodes and at least 4 lost or damaged disks or
retirements gave no wrong answer in an `all` stream. One, 510885, did not converge on a `latest` value.

## A fourth round: waits

The simulator's retired nodes stay dead, and it does not demand that a wait ends. So a second throw-away generator drove
the harness of `crates/core/tests/calls`: 3 to 5 nodes, changing chains and groups, up to 30% loss, forced pruning, one
node whose disk is wiped, damaged or replaced by any backup about every 15 s, and in 7 cases of 10 a retired node that
comes back. Every write was waited for, some again and again, and each answer was compared with what subscribers got. Its
cases are marked "scripted". Each bug has a script that fails without its fix, except where the table says otherwise.

| found by | how it showed | cause | fix |
| --- | --- | --- | --- |
| by reading | A retired node said "replicated" of a gap, and of the record after it. | The acknowledgement came before the news of its retirement. | A run's *loss* goes ahead of all that is said of it (`store/loss.rs`). |
| audit, seed 44 | "Retired" with nothing lost. After a plain restart, "expired" too. | A wiped neighbour had skipped pruned bytes, and a void did not say why it was there. | The same. |
| by reading | A backup said "replicated" of a lost record. | The neighbour had pruned the rest of it, or the backup all of it. Voids outlive pruning, so my first guess, that the gap itself was forgotten, was wrong. | Pruning voids such a rest, and pruned records are vouched for too. |
| scripted | "Expired" for a delivered record between two gaps. | The wiped origin had skipped all three. | It takes a neighbour's word. No script pins this. |
| by reading | Damage to the newest record was no gap until the next write. | Holes were sought below the last byte that was left. | They are sought as far as the boot has stored. |
| scripted | A wait never ended, with no fault but a lost frame. | A summary said that the bytes had come, and the one that said they were fsynced was lost. Nothing was left to send. Overhearing a relay, or having pruned the bytes, did the same. | The neighbour is asked after 4 s. A script pins only the first of the three. |
| by reading | A node that was away took records that were a gap to the rest. | A backup had no hole, so it dropped the news of the inquiry. A restart did that on any node. | Complete inquiries are kept on disk, and holders tell them on too. |
| scripted | A gap for a record that a teammate held. | Its only holder handed it to a node that had signed, lost its disk, and signed. | Teammates sign twice. |
| 323021 | Earlier records came after later ones. In a script they never came. | A backup brought back a link that the others kept as lost. It also took their "I have all before this run" at its word. | The link is taken back, and the run waits for its parent. |
| 100209 | A second gap, or nothing, for a record that the node held whole. | A gap ends where its hole does, which may be inside a record. Backups then brought the record back. | A token inside a record is given that record. |
| 30885 | A replicated value gave way to an older one after one more lost disk. | The teammate had acknowledged it and dropped it at once for a higher version of the origin's lost past. The origin had not raised it yet. | No value counts as replicated while a lost past may have overtaken it. |
| 1328 | Nothing moved after a partition, under a budget. | Senders did not know what a full disk refuses. They resent it for ever, and never got to the hole that held everybody up. | A summary gives the offset from which there is no room (`other-workloads.md`). |

Choices that were not obvious:

- **A loss is one span, and not the exact holes.** It goes with every item about its run, so it must be short. Voids give
  the exact answer, except on a disk that has skipped the span as pruned.
- **Telling a retired node of its retirement with each acknowledgement** is not enough. A void can travel ahead of the
  claim messages, so the teammate need not know.
- **Failing every wait after the first such hole with "retired"** needs no neighbour's word, but 0.2.0 promised `expired`.
- **A second round only if a signer has lost a disk** would spare the usual case a trip. But a restored disk looks intact.
  The round begins with the last signature of the first, so a carrier collects it on its way back.
- **A signature could bind its node not to take the bytes from the origin.** That would close what is left of the race
  with a backup. A backup cannot know whether its inquiry ended, so it would need every teammate's word before it could
  hand anything out, and one dead node would hold up records that are not lost.

After these fixes, 16,000 new scripted cases answered 5.7 million waits, and three were flagged. One was the generator's
mistake, and the other two are [below](#still-failing). A generator of dense scenarios for the simulator, with `all` types
and claims, played 6,000 new ones before the last two fixes, and none failed.

## A fifth round: the stated limits

Each limit that the docs admitted was given a script, and all but the last were mended.

| limit | what it took | fix |
| --- | --- | --- |
| A gap for a record that began over 1 MiB before a token. | No fault: a subscription from now, while the record was on its way. | A search backwards for the record's guarded head. It took 8 ms for 3 MB. |
| A token passed over or repeated the boot before a regained link. | A wipe and a backup. | Labels say that a link was lost, so every disk distrusts it. Saying so in the token would have changed both clients. |
| The values before a lost link stayed with a teammate's backup. | Two wipes and a backup. The origin's own backup sends them again anyway. | Links of `latest` runs are taken back too. |
| "Expired" for a delivered record between two gaps. | Two gaps, pruning, and wipes of the origin and its neighbour. | A loss gives three holes exactly. A node that cannot tell keeps silent. |
| A backup hands out bytes that are a gap elsewhere. | Two faults. | None. |

The last cannot be mended on the backup itself:

- A node writes `x` out of range and is switched off. It wakes alone.
- It writes `x` and is backed up. Its disk is emptied, and the team gives `x` up. The backup is restored, and wakes alone.

The disks are equal. In the first, P1 and P3 demand that its subscriber gets `x`, and in the second `x` is a gap elsewhere.

A teammate `n` that has signed twice and then meets the backup sees the same in two histories too. In one, the emptied
disk signed last beside a third node, which has told of the gap. In the other, it was lost before it signed, so `x` is owed to
everybody. Only the third node can say which. `n` could wait for it, but then one absent node would hold up a stream that a
neighbour offers whole, and the backup's own subscribers would still differ.

## A sixth round: the focus on disks

The dense generator is now `rille sim --swarm --focus disks`, and this section's seeds are its own. Of the first 30,000,
19 gave a wrong answer, 18 of them in a bulk `latest` type. About 150,000 were played in all while the code changed. So
were 85,000 draws cut down to claims, or to one family of types, with more damage. Each fix has a script that fails without it.

| seeds | how it showed | cause | fix |
| --- | --- | --- | --- |
| 10329, 13528, 18286, 21970 | A client never got a key's newest value, nor would it get later ones. | It had seen a higher version, which two lost disks then took. Nothing told the origin how high that was. | A level node tells of a floor that it cannot meet (`store/values/floor.rs`). |
| 1485, 10486, 13196, 28996; 469, 3720 | A backup's value rose above a newer one; a newer one was not raised. | After two faults the origin could only guess (`values.md`). | A scar has the date of its run (`store/values/date.rs`). An undated rival waits until the node is level. |
| 31673, 84316, 1007779 | A newer value was not raised. | My first version of that believed a clock that had been set back. | Dates are ignored once one lies ahead of the clock. |
| 100209 of the usual swarm | An old value rose, despite the client's floor. | The scar that showed the second fault was lost with its disk. | A third chain shows it too. |
| 114439 | An old value rose above its successor. | Damage took the one commit that named a copy's original, and a teammate returned the copy. | The original is named in two commits. |
| 114439, earlier | A panic. | The table listed a superseded value in a run whose name damage had taken. | Such places are passed over, for originals and spares too. No script pins the spares. |
| 45974 | A subscriber got no more values of one origin. | It waited at the rest of a damaged value. That was superseded, which wakes nobody, so it never started the next boot. | A void counts as read there. |
| 70396 | An origin had no value, although it held a copy. | The table kept one spare place, and damage took the first two. | It keeps a list. |
| 3014244 | A node held a value and never showed it. | Damage took its entry in the table. The boot that found that was to read the run anew, but waited at a hole, and the next boot did not know. | That a run must be read anew is saved. |
| 69773 | One node had no value of a key, for good. | Damage took its only copy of a value that the origin had lost too. Only origins asked for the value before. | Any node writes a want. |
| 21299 | No gap was told for missed warnings. | A boot's first number followed from the version before it, and two disks had given out that version. | It follows from the boot too. |
| 9113877 | A cursor on a backup got a record after later ones. Its case failed with 56 of 200 seeds, and now with none. | The record's start had been skipped as pruned. Its rest ended the boot, so no next record was found, and the gap stopped short. The subscriber went on to the next boot with its mark inside the record. | A gap for that rest comes before the next boot. |
| 9009841 | A wait for a value never ended. | A lost past had overtaken the value, so the wait was for its raised copy. Damage had taken its only bytes, so none was written. No want was written either, because the key had a value. | The wait ends in `expired` if no copy is on its way. |

A claim that was never answered, in a case of the lost generator, did not come back: not in these seeds, and not in 20,000
scripted cases that aimed damage at the newest claim messages. The script that had been written for it passes, and fails if
holes are sought only below the last byte that is left. So I take it for that bug of the fourth round.

Choices that were not obvious:

- **A floor raises only a value of the present boot.** It names no boot, so for any other value it may be the version of a
  successor. Seed 16719 still fails for that, though the next write to its key would arrive.
- **Dates count only after the sign of a second fault.** Before that, a backup looks like one fault and a clock that was
  set back, which is what a robot without a battery does after each repair.
- **Letting a backup that lacks later writes raise a value that is proved or dated newer** took the wrong answers in seeds
  110,001 to 130,000 from 10 to 18: clients that had seen the lost successor went back.
- **Counting forks as faults too**, and not only chains, lost 469 and 3720 again and gained nothing.

What is left are values of a node with at least two disk faults, as `docs/promises.md` then stated. Its clock is before 2020 (27368,
27638, 38983, 48452), or the rival's scar was never written (3126, 46570) or never arrived (72707, 101663, 110888, 2012526), or
a backup lacks later writes (111210, 2001340). In 54558 a backup raised a value above its own lost successor.

On the final code, seeds 4,000,001 to 4,030,000 gave 15 wrong answers, and 47 more were late (P6). That is little better than
the first 19, though the checker now demands more, and the 30,000 before the last fix gave 11. All 15 are `latest` values of an
origin with at least three disk faults, a rollback among them, and nine of those origins have a clock before 1970. Nine rose
and six were lost. `values.md` sorts them by history. Seeds 4,000,001 to 4,001,000 of the usual swarm gave no wrong answer.

### Two slow claims, traced and not fixed

Both calls are answered, but later than the 20 s that the checker allows a team that is together. Both radios are slow and have
no broadcast. The counts are runs with a slow call when the printed case is played with seeds 1 to 150, on 2467c89.

| seeds | how it showed | cause | fix |
| --- | --- | --- | --- |
| 8017145 | Calls waited over 20 s in 143 runs, and in 130 with every fault removed. | A node had booted ten times, mostly out of range. Its claim messages are read from the first boot on, but its chain is learned from the last boot back. Each link waits for a follow-up, and each answer restarts the quiet that the next follow-up waits for (`bulk/ask.rs`). That took about 3 s a boot. | A node asks about a claim run's parent as soon as a first summary is not `rooted`. That gave 0 runs, and 0 against 96 of 100 fresh seeds. |
| 8010219 | Calls waited over 20 s in 78 runs, and in none with the disk faults turned into kills or removed. | In the run that I traced, after seven disk faults, summaries took most of the 76 kbps for 12 s, and some claim messages took 6 s to reach a neighbour. Recovery needed several such trips and took 17 s. Three calls then contended for a task. 3b30289, which holds bulk back by receipts, took it from 0 of 40 runs to 17. | None. The change above does not help. Nor does dropping the requests that snapshots repeat, although nodes answered each other with a snapshot every 2 s (76 runs). |

### A retirement that is done too early

Found by reading, and confirmed by a script with five nodes and f = 1. D asks to retire E, and A agrees. A is wiped, and recovers
from B, C and E. C is then wiped, and meets only D. It has forgotten A's new boot, so D counts A, C and itself, and answers *done*.
A, B and E know nothing of it, and refuse a claim in E's name. Counting only recovered witnesses should close this, but a team
that cannot recover could then never finish retiring its dead. `docs/claims.md` states the limit.

## Mistakes in the harness

Each has a commit whose subject starts with "Correct the swarm".

| seeds | mistake |
| --- | --- |
| 693, 988, 1250, 1318 | A fresh application was given its predecessor's cursor by a rollback. |
| 88 | A named cursor may repeat an unacknowledged gap as its record. The first correction skipped too much (1814, 1862), and was narrowed. |
| 333 | A retired node's disk counted as lost only once the caller had its answer. |
| 813 | A gap in one life of a disk was forgotten when a record of another came. |
| 5338 | A gap that ended inside a run's last record did not count for it. |
| 6064, 6158, 6369 | A client was owed a value below a lost one whose receipt it had. |
| 2078 | A value that came again under its own version was taken for another write. |
| 103516, 122764, 122910, dense | Payloads of a few bytes are often equal, and a record was taken for a write of another boot. My first correction took damage for a new boot, which the two later seeds showed. The three commits start with "Correct the checker". |
| 404799 with `--seed 315`, on 3082b4f | A backup raised its empty value above those of a later disk, which could not have heard of it: that run had never left the node. The checker took it for an empty value of the later disk, and saw a regression within one life. The nodes did what `docs/promises.md` then said. To them, this history looks like new writes on an emptied disk, which must win. The commit starts with "Correct the checker". |
| disk seeds 114623, 115221, 115784, 120752 | A backup had to raise a value whose successor it had lost, and was faulted if it did. |
| disk seeds 45088, 68282 | A client that had a value was owed another with the same key, bytes and version. |
| a cut-down disk case | A write that a crash cut off was taken for a raised copy of an equal value in the history. These three commits start with "Correct the checker". |
| by reading | That last correction also excused a boot that wrote both the backlog and in the run. It was narrowed. |

## Still failing

After the second round, seeds 130,001 to 140,000 gave no wrong answer in a bulk stream. 116 were late (P6), and three
failed otherwise: 131984 (31 nodes on 54 kbps never settle) and 132253 and 138067 (a needless gap in a time-sensitive
stream). Beyond those:

- The checker can still take a copy of an unanswered write for an earlier value with the same payload. That is my
  reading of seed 125746, which passes now that the original is delivered first.
- If both disks of a team of two are lost, a token can repeat records (5 of 10,000 dense cases that allow it), and a
  client can hold a version above all that is left (3). `docs/promises.md` then stated both.
- A backup can still hand bytes to a node that has signed twice and has not heard the outcome. `docs/promises.md` then stated it.
- Records that nobody had heard of can come back with a backup after later ones were delivered (by reading). The checker
  would object, although only dropping them could keep the order.
- A backup that was taken before its disk had met an earlier lost past still beats a later chain that has lost its
  link (by reading).
- Under a budget the second place of a value may be pruned, and then cannot stand in for a damaged first (by reading).

## Considered and left

- Refusing a run's bytes until its whole chain is known would keep every link. It costs a round trip for each boot
  that a wiped node has missed, while senders waste the air.
- A backup's values still win against a later boot that had never heard of them. The checker compares values of
  different lives by version only, so it sees this only by accident.
- A value that was sent twice keeps its second copy on disk for good.

## Still open after 20,000 new seeds

Seeds 700,001 to 710,000 and 800,001 to 810,000 gave two wrong answers, both an old `latest` value that its origin wrote
again above a newer one. In 708695 the value most likely came from a backup that the disk in between had never heard of.
In 804171 the origin was rolled back and then damaged. Neither was diagnosed further. Each round of fixes to this
restamping has added machinery and left a rarer case, because an origin cannot always tell a restored past from a lost
one. The next step is to let safety win: restamp only a value that this disk wrote after it knew that it was behind, or in
the present boot, and accept that a newer value with a lower version may then lose.

## Three seeds on 2823e9b

Faults were removed one at a time for as long as the violation stayed.

| seed | disk faults needed | cause | outcome |
| --- | --- | --- | --- |
| 1109471 (P4) | One wipe, with a stalled subscriber. | The node raised a time-sensitive value while it was the newest, and its next four writes got higher versions. The writer's own subscription woke after their receipts, and gave all of them in order. The checker took the raised copy for one above a later write, without comparing versions. | The checker was wrong. It now allows a copy that the writing disk raised, if every later write of the key has a higher version. |
| disk seed 1205223 (P3) | Four as cut down. Damage and a backup from before it are enough in a script. | Damage took the start of a boot's last `none` record. The gap ended inside it, and the subscriber went on to the next boot. The backup had the record whole, and gave it. 241255f had closed this for `all` types only. | Fixed, if the rest is known not to start a record. A rest that looks like the start of a short record is still open (by reading): a crash can leave the same behind a superseded value, and that must not be a gap. |
| 1107544 (service) | Two wipes of the caller are in the case, which was not cut down. | 28 nodes on 90 kbps restart every 5 to 30 s on a mesh that is up 37% of the time. When they meet, they introduce hundreds of runs to each other. From 31 s to 50 s only 18 of 793 frames carry bulk bytes. Claim messages are bulk, and `Mine` needs a majority's, so it is answered at 87 s. | Open. At twice the rate it is answered at 76 s, so the rate is not the only limit. |

Of disk seeds 1,300,001 to 1,300,600, three fail with and without these changes, and were not traced: 1300412 (P4, a
value raised above a newer one), 1300492 (P6) and 1300496 (a wait that never ends).
