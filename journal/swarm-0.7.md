# Making the swarm find what testers found

About 68,000 seeds were nearly clean on 0.6.0, while an hour of model testers' work on processes gave over 70 failing scripts.

## Why it missed them

- Settling links every node to every origin, so nothing depended on a relay in the end.
- A node that was ever a relay ran no application, and one that was ever a guest was owed nothing.
- Long-lived records had 40 bytes, so one part. No node booted over 16 times.
- Writes never failed, no file got an owner, and no expiry or delay ever changed.
- Values always fitted every budget.

## What changed

Four new foci (`living`, `guests`, `full`, `detours`) leave the old seeds' cases as they were. `caught-up` now judges a team that is still spread out,
and living records too. A living record is owed for most of its life, where it needed twice its age and four minutes. A promoted node is owed what its writer wrote
after hearing of that. After `settle`, no node may owe a keeper bulk. A type that expires within 500 ms no longer switches off the deadline for the others.

## Seeds on the core of 685c452a

Each failing seed is put down to a kind by its faults and its violation, and was not traced. The first is kept in `crates/sim/tests`.

| kind | focus | first seed | seeds that showed it |
| --- | --- | --- | --- |
| A relay stays silent after a lost part | `living` | 52 (66 is kept) | 4 of 300 |
| The same with `hops` | `living` | 57 | 2 of 300 |
| A holder withholds an earlier boot's records | `living` | 51 | 3 of 300 |
| Many boots lose records without a gap | `living` | 800 | 1 of 900 |
| A write error loses living records | `living` | 707 | 1 of 900 |
| `chown` loses them | `living` | 6 | 8 of 300 |
| An expiry that is put back repeats them | `living` | 33 | 20 of 300 |
| A promoted relay loses what it is owed | `guests` | 14 | 2 of 150 |
| A relay is full of values, or for an absent node | `guests` | 5 | 8 of 150 |
| A full member stops a relay | `guests` | 17 | 13 of 150 |
| A large record jams an observer | `guests` | 20 | 10 of 150 |
| A newcomer keeps the team full | `full` | 1 | 5 of 30 |
| A full node says `in_step` without a deletion | `full` | 2 | 8 of 30 |
| A lowered expiry fills the disk | `full` | 3 | 4 of 30 |
| A longer delay stops bulk | `detours` | 1 | 21 of 30 |

Two faults were new: a held value that repeated `chown` loses (`living` 507), and a former relay's subscriber that is told of no gap (`guests` 185). Neither case fails any more, though the second was never traced.

## Wrong guesses

- The first `living` moved its nodes often and drew its writers freely. At most 5 of 800 seeds showed a silent relay. The writer must stay at the head of the line.
- The checker first took a `chown` for no event, and objected when held values were written again. The node cannot know that it was no restore. So it may now copy them, and still may lose none.
- `keys` 95902064 was the checker's fault. It timed a newcomer's call from before any teammate had heard of the addition. Such a call now counts from then.

## Excuses that went

| before | now |
| --- | --- |
| Stalls, slow claims and needless refusals counted only in calm scenarios. | They count in all. The limits stretch with the scenario's worst case and its loss. A full disk excuses only its own time, and a retired node is no longer waited for. |
| Any lost disk switched off the rule against standstills. | It holds while the team is together. |
| Loss above 15% switched off witnesses and `in_step`. | Their times stretch. |
| A slow fsync switched off a case's deadline, and a detour a node's. | Each excuses only the records that meet it. A detour under 150 ms excuses nothing. |
| A lowered expiry excused a type on all nodes, from time zero. | It counts from its time, for a writer and reader that disagree, and a record is owed for its shortened life. |
| A flipped bit excused a whole disk. | It may cost a bulk `all` stream 4 KiB. |
| The audit allowed a new disk a gap after 30 s. | Every intact teammate must have been free to prune the record. |

Three of the first hundred seeds failed the new rules: 33 and 40 are late, and in 30 headers and feedback take 80% of the air. Two are open cases, and 40 is no longer late.

Two first drafts were too strict, and were changed after they had objected:

- Limits first stretched only with the worst case of a record. But a timer's repeats grow with the loss too. That draft objected to 169 s without a record at 90% loss, and to a wiped node
  that waited 31 s for its tasks beside a link with 70%. The second is a real wait for a timer of 30 s, and the present rule misses it.
- A record was first owed for all of a lowered expiry. But the restart may cost it 1/64 of the old one, as the manual says.

`roles` 108002636 was the simulator's fault: an application on a part-time relay never woke to repeat a refused read. So was `guests` 108004553: after a wipe, it asked the relay for its tasks.

## New seeds from 108000001

The host was too busy for more. All but 1,092 seeds on 9d95e042 had the stricter checker or a draft of it. Batches that were cut off are not counted.

| focus | 9d95e042 | edb95cb7 | 57420c5c | e91f6ee9 | b814f31c | in all | only late | other violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `contacts` | 500 | 300 | 0 | 100 | 1,000 | 1,900 | 0 | 1 |
| `detours` | 40 | 30 | 0 | 20 | 90 | 180 | 1 | 21 |
| `disks` | 500 | 300 | 0 | 100 | 1,000 | 1,900 | 6 | 0 |
| `docks` | 30 | 12 | 6 | 6 | 60 | 114 | 0 | 0 |
| `everything` | 100 | 60 | 0 | 20 | 180 | 360 | 5 | 0 |
| `full` | 80 | 60 | 0 | 40 | 180 | 360 | 0 | 9 |
| `guests` | 120 | 90 | 0 | 60 | 270 | 540 | 0 | 8 |
| `hops` | 150 | 60 | 30 | 30 | 300 | 570 | 5 | 0 |
| `keys` | 100 | 40 | 20 | 20 | 180 | 360 | 2 | 2 |
| `large` | 50 | 20 | 10 | 10 | 90 | 180 | 0 | 2 |
| `living` | 240 | 180 | 0 | 120 | 540 | 1,080 | 29 | 7 |
| `messages` | 150 | 60 | 30 | 30 | 300 | 570 | 1 | 0 |
| `radios` | 100 | 40 | 20 | 20 | 180 | 360 | 5 | 0 |
| `restarts` | 300 | 120 | 60 | 60 | 600 | 1,140 | 3 | 0 |
| `roles` | 200 | 80 | 40 | 40 | 400 | 760 | 3 | 1 |
| `room` | 100 | 60 | 0 | 20 | 200 | 380 | 0 | 1 |
| all | 2,760 | 1,512 | 216 | 696 | 5,570 | 10,754 | 60 | 52 |

The 52 are sorted by their violations. The named seeds were shrunk, but for those of `large`. Only the faults of the checks, and those that others fixed, were traced.

| kind | seeds | case | state |
| --- | --- | --- | --- |
| A burst is slow beside a detour | 21 | `detours-5` | open |
| `OverRate` with air to spare | 10 | `full-107000024`, `living-108009150` | open |
| A small relay or a full team passes little, or a relay keeps a wanted value | 6 | `guests-108002274`, `guests-108000544`, `guests-108002245` | the last is fixed |
| Living records never arrive, or arrive only from their origin | 3 | `living-108002214`, `living-108002762`, `living-108003946` | fixed |
| The same, after the only witness has had write errors | 1 | `living-108009706` | fixed. It failed with 7 of 30 seeds on b814f31c, and with none on 9d95e042. |
| A wait says "received" too soon | 1 | `contacts-108003635` | fixed |
| An image's value beats its successor | 1 | `keys-108002760` | open |
| An intact disk is "catching up" | 1 | `room-108004261` | open, and hidden. Other seeds of its file did not show it on 498930fe either. |
| A large team stalls after disk faults | 2 | `large-108005594`, `large-108004445` | open, the second hidden |
| The checks' own faults, above | 5 | `guests-108004553` | fixed |
| 25 nodes stand still on 64 kbps (`keys` 108002169) | 1 | `everything-30` | open |

Half of the late seeds are of `living`. Of the first 25, 17 were late within 3 s of the start, a new topology, or a fault of the writer or reader.

## New seeds from 111000001

With those above, these make 55,510 new seeds. After 6bbf6871 the quick foci had a larger share, as the host was full. Batches that were cut off are not counted.

| focus | 6bbf6871 | 7f3d9c18 | 99328138 | e736d685 | b18ecb1f | d2f412ab | 39abf3c3 | b05acde0 | in all | only late | other violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `contacts` | 4,100 | 100 | 100 | 100 | 2,700 | 400 | 300 | 300 | 8,100 | 0 | 2 |
| `detours` | 400 | 0 | 10 | 20 | 260 | 50 | 20 | 30 | 790 | 0 | 54 |
| `disks` | 4,100 | 100 | 100 | 100 | 2,600 | 500 | 200 | 400 | 8,100 | 21 | 1 |
| `docks` | 246 | 6 | 0 | 2 | 54 | 22 | 12 | 18 | 360 | 3 | 1 |
| `everything` | 820 | 20 | 20 | 16 | 216 | 56 | 40 | 80 | 1,268 | 30 | 3 |
| `full` | 800 | 0 | 20 | 40 | 520 | 100 | 40 | 60 | 1,580 | 0 | 24 |
| `guests` | 1,200 | 30 | 0 | 60 | 780 | 150 | 60 | 120 | 2,400 | 0 | 5 |
| `hops` | 1,230 | 30 | 0 | 20 | 260 | 90 | 60 | 90 | 1,780 | 9 | 0 |
| `keys` | 800 | 20 | 0 | 5 | 135 | 70 | 40 | 60 | 1,130 | 13 | 4 |
| `large` | 410 | 0 | 0 | 1 | 27 | 14 | 8 | 12 | 472 | 1 | 3 |
| `living` | 2,400 | 60 | 0 | 200 | 2,600 | 500 | 200 | 400 | 6,360 | 124 | 1 |
| `messages` | 1,230 | 30 | 0 | 20 | 540 | 120 | 60 | 90 | 2,090 | 7 | 1 |
| `radios` | 820 | 20 | 0 | 24 | 208 | 64 | 40 | 80 | 1,256 | 19 | 2 |
| `restarts` | 2,460 | 60 | 60 | 120 | 1,560 | 300 | 120 | 180 | 4,860 | 28 | 1 |
| `roles` | 1,640 | 40 | 0 | 60 | 780 | 170 | 80 | 120 | 2,890 | 6 | 5 |
| `room` | 820 | 20 | 20 | 10 | 270 | 80 | 40 | 60 | 1,320 | 0 | 0 |
| all | 23,476 | 536 | 330 | 798 | 13,510 | 2,686 | 1,320 | 2,100 | 44,756 | 261 | 107 |

Seeds are sorted by their violations. A case that no longer shows, with no fix for it, counts as open.

| kind | seeds | cases | state |
| --- | --- | --- | --- |
| A burst is slow beside a detour | 54 | `detours-5`, `detours-111036737` | 53 were on 6bbf6871, before the fix. The last is open. |
| `OverRate` with air to spare | 25 | `full-107000024`, `keys-111019460` | The 24 of `full` were on 6bbf6871, before the fix. The last is open. |
| Claims are slow in a large team | 7 | `everything-111008076`, and the others of its known issue | open |
| Records stand still, or bytes stay owed | 5 | `docks-111003282`, `roles-111025388`, three of `large` | open |
| A small relay passes little, or keeps a wanted value | 4 | `guests-111006874`, `guests-111033921`, `guests-111027244`, `guests-111043708` | open |
| A step exceeds its bound on work | 1 | `keys-111043442` | open |
| A pose expires unreplicated beside a neighbour | 1 | `radios-111045039` | open |
| An image's time-sensitive value beats its successor | 2 | `restarts-111004290`, `disks-111027781` | fixed |
| A needless gap beyond a type's `hops` | 1 | `living-111005118` | fixed |
| A gap for what an observer had pruned before its promotion | 1 | `guests-111040106` | The checker wrongly counted that copy, and is [corrected](test-corrections.md). |
| The checker took a repair's copy for a second rise | 3 | `contacts-111005368` | fixed |
| A promoted relay read history of which the checker was not told | 3 | `keys-111018301` | fixed |

## The audit

The four objections of a `--mixed --upgrade-from` run were the audit's own, as its record shows. Three revokes named fence 1 of a task that nobody had yet claimed. They rightly ended in "done",
and the first grant came later. The fourth was cut off by its node's death, and that node was retired before it ran again, so "unknown" is true. 739d3c61 had since corrected both rules.

`--upkeep` adds roll calls, a change of the key and a clone. Every run now judges `in_step` beside a neighbour's deletion.
On 9d95e042 the old audit passed one `--mixed --upgrade-from` run, and the new one two of `--upkeep --upgrade-from`. Two runs with lifted values failed.

Later runs had `--mixed --upkeep --upgrade-from` 0.6.0 together, at loads of 30 to 120 on 32 cores. The short ones had `--rounds wipe death "new key" clone`.

| product | run | result |
| --- | --- | --- |
| 7f3d9c18 | two whole | Cut off after 17 minutes, as judging took time with the square of the record. One was judged afterwards: 204 objections, all to `NotRun`. |
| e736d685 | one short | 154 objections, all to `NotRun`. That answer is documented, and the audit now takes it. No such command was served. |
| b18ecb1f | one short | A revoke with a higher fence took a grant away. Its node still ran 0.6.0, which has that bug. The load now names wrong fences only after the upgrade. |
| d2f412ab | four short | They held, in about five minutes each. |
| 498930fe | ten short | Nine held, at loads of 31 to 96. In one, the observer had been up for 0.2 s after a kill. A subscription from now got a gap and four warnings of one stream, the last of which two other subscribers there had already had. That is not traced. |

That is not ten of ten, so CI still plays none of these options.

## Known issues that still have no test

| issue | tried |
| --- | --- |
| A former relay's subscriber misses a record | Seeds 1 to 200 of `guests-185`, on 498930fe. None showed it. |
| `in_step` beside a neighbour's deletion | Seeds 1 to 120 of 0.6.0's case 95008265, on 498930fe. None showed it. One of 60 seeds of 72000168 did, which has no broadcast, and is `slow-meeting-hides-deletion`. Its cause is taken from [the earlier traces](one-comparison.md#on-a-crowded-channel). |
| A token gives a value twice beside deletions | 150 random histories of four nodes with two keys, cuts and restarts, whose subscriber resumed after each event. No value came twice without a deletion between. |

## Not done

- Not shown: a wiped writer that prunes for a promoted node, a cursor on a node that becomes a relay, absent observers, `--from-now`, an added or left-out type, upgrades, and dead or crossed radios.
- The checker now objects to a time-sensitive winner that falls, but no seed has shown that.
- A mirror that objects to a repeated value failed in 30 of 300 `contacts` seeds. That rule waits for the fix of tokens.
- The seed ranges of `guests` and `detours` join CI once their open bugs are fixed. Until then only their saved cases do.
- A script in which a restored node's token and wait met an added relay that had never run showed no hang, on 0.6.0 either. It was not kept.
- The simulator's operator asks one node for all changes of role, so no scenario shows that many nodes take turns.
- One long backlog still switches off a case's deadline. One faint link, or one spell of slow fsyncs, stretches the limits of a whole case.
- Damage is bounded only for bulk `all` types with random payloads, where nothing is pruned. No broken build has been played against the new rules, only written histories.
- The audit still passes any refusal for room during faults, and any token's gap behind the cursor. `--mixed` checks no P6.
