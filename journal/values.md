# Which `latest` value wins after a disk fault

Holds and epochs have replaced this design: see `epochs.md`. The argument under "No rule is always right" still holds.

## The problem

Versions follow the fastest clock in the team. So a node that has lost its disk can give a new value a lower version
than an old one of its own, and must then stamp the new one again. A restored backup that does the same puts an old
value above a newer one. Three rounds of fixes (`swarm.md`) each added a reason not to stamp, and seeds 708695 and
804171 still did it.

The checker saw this only by accident, because it compared two disks of a node by version alone. It now objects when a
client gets a value that was raised after a later write which that client had seen. A throw-away generator played small
scenarios against it: 2 to 6 nodes, one `latest` type, clocks up to decades apart, and 3 to 16 faults. In the *one-fault*
cases, one of those is to a disk. In the *dense* cases, over half are.

## No rule is always right

- A node writes `r` and tells the team. Its disk is emptied. It writes `x` out of range, restarts, and meets the team.
- A node's disk is backed up and emptied. It writes `x` out of range, and is backed up again. The first backup is
  restored, and the node writes `r` and tells the team. The second backup is restored.

Every disk ends the same in both, but `x` is the newer in the first and `r` in the second. Whichever wins, in one history a
client goes from the newer value to the older for good. My first plan was to stamp only with proof, as the side that
never regresses. It only moves the wrong answer from the history with three faults to that with one.

## Options

Cases in which a value rose above a later write, and in which the team ended without the newest write. For this table,
the checker demanded that write whenever its origin still had it.

| a value is raised if it was written | one fault, 4,000 cases: rose, lost | dense, 5,000 cases: rose, lost |
| --- | --- | --- |
| by this disk, unless something speaks against it (0.2.0) | 0, 0 | 9, 3 |
| in this boot | 0, 14 | 0, 23 |
| in this boot, or in one that provably followed the rival's | 0, 9 | 0, 14 |
| **the same, or after the disk knew that it was behind** | 0, 0 | 1, 5 |
| the same, but only against a chain with another first run | 0, 0 | 1, 6 |

The second row would need no witnesses to order boots, and no wait to be level. But one lost disk and one sleep are
ordinary events, and it then undoes saved writes. I chose the fourth. Its one guess is `knew_of_loss` in `store/values/rise.rs`;
without that function it is the third.

The node's own wall clock would tell the two histories apart more often. It was not built: a clock that is set back is
the other common reason for a low version. It was built later, for nodes with a second fault only (`swarm.md`, the sixth round).

## What changed with it

- **After a second fault, the default is not to raise.** In 708695, and in 404799 with `--seed 315`, a backup that had never known of a loss
  raised its values.
- **One sign of a backup replaces several guesses.** A disk that has had to regain any part of a value's run, or of a
  later one, does not raise it. The guesses were about voids after the value, values behind damaged bytes, and values in a
  part that a rollback took. The last one's script now expects the opposite.
- **A client's floor is such a sign.** An application outlives a rollback, so it is often the only witness.
- **A copy is as old as its original.** In 804171 a backup sent an old value again, damage took the first place, and the
  copy passed for a write of the boot that had sent it. The table now names each copy's original.
- **The first loss is repeated in later commits.** The rule rests on that entry, and damage to an emptied disk's first
  commit took it.

My first version raised a value above an objection that named the value itself, with no disk fault at all. The
one-fault cases showed that at once. It also gave way to every chain that had lost its link, as the options in the table
do. 35,000 one-fault cases had nothing against that, but swarm seed 901465 lost a value to it with a single wipe, because
its node slept every 5 s. So the older guess about such chains stays.

The checker does not demand that a value is raised if its origin has had a second or later disk fault since the write.

| other cases than above | 0.2.0: rose, lost | that rule alone: rose, lost |
| --- | --- | --- |
| dense, 30,000 | 41, 4 | 1, 7 |
| one fault, 10,000 | not run | 0, 0 |
| those of swarm seeds 903,001 to 904,500 that have a disk fault | not run | 0, 0 |

## One fault comes first

A review wrote scripts for three histories with a single fault, in which that rule lost the newer value `x` to an older
`r`. Each needs a clock that is behind, and a restart between writing `x` and meeting `r`.

| the single fault | its twin with more faults, in which `r` is the newer |
| --- | --- |
| A rollback to before the boot that wrote `r`. The writer of `x` has no floors. | `x` is written unheard and backed up. The disk is lost, `r` is written, and the backup is restored. |
| A wipe. After the restart, a reader presents `r` as its floor. | The same twin on a disk that had been emptied before. |
| A wipe. The node meets one piece of its past before it writes `x`. `r` is in a deeper piece that has lost its link. | The node regains its past, writes `x` and is backed up. It writes `r` in a later boot whose link is lost, and is restored. |

0.2.0 got the first two right. The generator had missed all three, because the simulated application keeps its floors
through every fault and presents them at once.

In each twin, `r` comes from a disk that has had a fault already, and mostly knows it. So such a boot now writes a
*scar*, one hidden record in each `latest` type that it writes. A disk that lacks a scar or a witness of its own has had
two faults, and follows the rule above. Any other assumes one fault, and raises `x` unless `r` may go on from it.

| | the rule above | one fault first, no scars | one fault first, with scars |
| --- | --- | --- | --- |
| one fault near the end, with restarts around it and floors ignored, 3,000 cases: lost at a teammate | 14 | not run | 0 |
| dense, 5,000 cases: rose | 0 | 3 | 0 |

I also tried to let a disk that has regained later writes raise a value against a boot that seems earlier, as 0.2.0 did.
Without scars, 14 of those dense cases then rose instead of 3, and in 6 a client went back. So that sign of a backup stays.

## The claim for one fault, checked

A second throw-away generator drove the harness of `crates/core/tests/calls`: 2 to 4 nodes, two keys, a clock that stands
still, no floors, and restarts, contacts of 2 ms to 16 s and backups around one disk fault. It demanded that all nodes end
with one value, no older than the last that the writer's disk kept or a teammate showed, and that no open subscription goes
back in version. The claim did not hold.

| | before, 40,000 cases | after, 60,000 other cases |
| --- | --- | --- |
| Damage took the only copy of a value, and its node had none while teammates had the one before. | 111 | 0 |
| Damage took the clock's entry but not a value's, so the next write was superseded at once. | 5 | 0 |
| A backup's new value lost to a chain that had lost its link. | 10 | 5 |

- **The value before.** Doubts list voids, but the origin may still hold the earlier value when it doubts, and void it
  later. So it names the key, in a *want*. My first guard spared only subscriptions that had passed the lost value, and one
  case went back from a value in between. Now all that were open when it was written are spared, so one that lagged can miss
  the earlier value. Exact floors would cost every subscription memory for each key.
- **The clock.** I first blamed the review for admitting this disk's own bytes unseen, and changed it to no effect.
- **The lost link.** The rule compared the rival's depth, where the depth of the break decides. That mended 8 of the 10.
  The rest is the single rollback [below](#what-is-left).

Two scripts had been dropped when the checker stopped demanding raised values of backups. One expected the older value, and
its opposite replaced it. The other expected a regained value to beat the disk before, which no longer holds. Raising after
regained writes brings that back, but in the twin with one more, lost write it raises a value above a later one. With two
faults it lost 44 of 6,000 cases instead of 45, and with three 112 instead of 116, so I left it.

## Which rules earn their place

Each rule was switched off in turn, on 106 disk seeds that had once failed and 15,221 new ones. A seed was replayed only if the
rule had decided something in it, and at most 250 were (1,200 to 2,800 for the rules marked *). The old seeds were chosen
by failure, so the counts are not rates.

| without | seeds worse | better | scripts that fail | |
| --- | --- | --- | --- | --- |
| never rising above a later boot | 102 | 0 | 0 | |
| waiting for the whole past | 52 | 2 | 5 | |
| scars as a sign of a second fault | 31 | 1 | 4 | |
| yielding on a disk that lacks later writes: two faults, one | 18, 7 | 5, 3 | 3, 0 | |
| dates; ignoring those ahead of the clock | 14; 3 | 0 | 3; 1 | |
| the guess where there are no dates | 13 | 12 | 1 | |
| a floor as a sign of a backup; as a reason to rise | 6; 6 | 0 | 2; 1 | |
| rescues; wants; doubts | 5; 4; 1 | 0 | 2; 2; 1 | |
| entering hidden records first; objections to an equal version | 3; 1 | 0 | 1; 1 | |
| naming originals twice*; barring older values* | 1; 1 | 0 | 1; 1 | |
| objections*; repeating unconfirmed values* | 0; 0 | 1; 3 | 1; 4 | |
| a third chain as a sign; the depth of a lost link | 0 | 0 | 1; 1 | |
| proof by a witness; this disk's runs first* | 0 | 0 | 0 | kept, see below |
| assuming one fault first | 2 | 19 | 5 | kept, see below |
| waiting for a date; looking ahead for it; waiting for a link* | 2; 1; 1 | 0 | 1; 1; 0 | merged |
| a witness as a sign of a second fault | 0 | 0 | 0 | removed |
| asking whether the disk had met a lost past | 0 | 0 | 0 | removed |

The three waits became part of the wait for the whole past, which now holds every value that could still rise. No hidden record
could go.

The swarm's clients keep their floors, so it hardly tests one fault. A throw-away generator of scripts with a single fault,
brief contacts and no floors did. Without proof by a witness it lost 2 more of 15,000 cases, and without reading this disk's
runs first 14 more, so both stay and now have scripts. The same 36 cases failed before and after the removals. 31 are the first
row of the table in that version's `docs/promises.md`: they pass if a chain with a lost link never counts as later. The other 5 were a bug.
Damage took a run's last bytes, a second restart forgot that they had existed, and reads of the value there were refused for
good. My first fix lengthened the run without noting that the disk lacks those bytes, and seed 70396 showed it.

Assuming one fault first is the dearest rule. In 14 of the 37 wrong answers below, a client's floor had shown the disk to be old,
and was ignored. It could equally have come from a reader that last saw the one lost past, so I left it.

## The wrong answers, by history

Each was traced to the decision that caused it. The rows are those of that version's `docs/promises.md`.

| history | the 18 seeds that were known | 7,000,001 to 7,015,221 | 8,000,001 to 8,030,000 |
| --- | --- | --- | --- |
| one rollback and a lost link | 0 | 0 | 0 |
| the newer is on a backup that lacks later writes | 4 | 2 | 1 |
| the newer was written on a backup that knew nothing | 2 | 0 | 3 |
| the older is on a backup of a disk that had had a fault, without dates | 3 | 1 | 4 |
| the boots in between left no word of a fault | 4 | 2 | 5 |
| the newer reached only a client | 2 | 0 | 4 |
| no longer fail, since other changes moved their timing | 3 | | |

The last history was missing from the table. It needs only a wipe and a rollback (8002235, 8014602). Seeds 4021409, 4023357 and
4025491 could not be traced. Switching off dates makes the first fail again, and switching off scars the second.

On the final code, seeds 9,100,001 to 9,120,000 gave 15 wrong answers, which were not traced: 14 `latest` values, and one `all`
record that came twice (9113877). All 15 fail without the removals too, as do the 17 of the last column. Of 6,000 new scripts
with one fault, 18 failed, and before these changes those and 2 more.

An unfinished run showed one more kind (9004534, 9005238). Disks of two nodes took a version that a client had seen, and the
origin restarted before the floor reached it. `docs/promises.md` then stated that. Three seeds left a call unanswered, with or without
these changes: a claim call in 8010219 and 8017145, and a wait in 9009841. `swarm.md` traces the first two.

## Voiding a value once a teammate has its successor

I looked for a history in which `store/stale.rs` loses a replicated value with one fault, by reading, and found none. A teammate
can acknowledge a successor that it does not hold in three ways. The origin voided it, and then the origin keeps the value before.
A relay voided it, and then the relay has a later one. Or it lost to a lost past, and then the origin still has it to raise.

## What is left

- The second history under "No rule is always right", if the application was started afresh as well. The case in the
  table has eight disk faults on one node, and the only other one that I saw has six.
- A twin in which the disk that wrote `r` never learnt of its fault, or whose scar reached nobody.
- One history with a single rollback, as in 0.2.0: `x` is written on the backup, and `r` is in a chain that has lost
  its link at a greater depth. Its twin has a single rollback too: `x` was written before the backup was taken. The twin needs no wrong clock,
  so it wins. To tell them apart, each run would have to name all its ancestors.
- After two faults, values that were written on a backup that did not know that it was behind, or in a boot whose disk was
  damaged, are lost to an older one after a restart.

## Two suspicions

- **Pruning does not take the second place of a value.** It passes over shared `latest` types altogether. The script in
  which that place stands in for a damaged first now prunes before the damage.
- **Seed 510885 was a stalled transfer.** It fails on 0a2fe05 with the core's part of f7f0ec1 and 1ec4ef0. A restored
  node lacked 121 bytes of an old run, and so did not read the next. Its link to the origin lost 69%, and the teammates
  that could have told it to skip them did not. With 1f8c45f as well, which has others step in for a stripe's owner, the
  same stall ends after about 190 s.
