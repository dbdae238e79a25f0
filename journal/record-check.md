# The independent record check

The swarm and the audit share their authors' blind spots. So a model that wrote none of the product listed its promises, played teams of real processes
under faults, and judged what their applications sent and got with a checker of its own. All labels and causes here are model-labelled.
The harness is no part of the repository.

[The last section](#080-the-release) is of the release of 0.8.0. Those up to "Not tried" are of 0.6.0.

## Promises and rules

| | promise | rules |
| --- | --- | --- |
| P1 | A saved write survives its node's crash. A batch is whole or absent. A refused write changes nothing. | `lost`, `own-write-absent`, `batch-torn`, `refused-delivered` |
| P2 | A write is replicated only once another node has it, and then survives any one disk. "Lost" has a listed cause, and silence is "unknown". | `lost`, `received-but-absent`, `received-never-delivered`, `received-out-of-reach`, `needless-lost`, `needless-unknown`, `wait-hangs` |
| P3 | `all` records come once, in their origin's order. A token resumes exactly. A cursor repeats only what was not acknowledged. Gaps are told, and have a cause. | `twice`, `order`, `silent-skip`, `needless-gap`, `cursor-repeat`, `identity` |
| P4 | `latest` values never regress, with floors on an old disk too. A write beats what its node had. Versions never change. All nodes end with the highest value. | `regress`, `floor-regress`, `winner-regress`, `write-too-low`, `older-wins`, `later-write-loses`, `version-changed`, `disagree`, `final-value`, `winner-not-highest`, `fold` |
| P5 | No record is delivered past its expiry, by its true age. | `expired-delivered`, `deadline-too-late`, `age-too-low` |
| P6 | A time-sensitive record reaches a neighbour in 500 ms. | `late`: on links with at most 10% loss, 3 s from any fault, unless the host held a process up for over 150 ms then |
| P7 | A task is never granted twice, and only with a majority. Fences rise. A refusal names the holder. `my_tasks` is exact. | `double-grant`, `claim-without-majority`, `fence`, `granted-after-completion`, `wrong-holder`, `my-tasks` |
| Coding | Tiles and small messages come back as written, with their own keys. | `payload`, `lost` |
| Living records | One reaches everybody unless its origin loses power or its disk. It outlives a power cut if a teammate can date it. | `living-missed`, `living-value-missed`, `dated-missed` |
| Deletions | Deleted values leave every node, and do not come back. | `undeleted`, `vanished`, `disagree`, `fold` |
| Reads | A scan is in order. A node in step has had what a neighbour had. One that knows that it is behind does not answer. | `scan-order`, `never-in-step`; without relays, `in-step-too-soon` and `answers-while-behind` |
| Recipients, `none` | Only recipients and the writer get a type with `to`. `none` records stay local. | `not-a-recipient` |
| Pruning | Nothing owed is dropped, nor what a cursor has yet to pass. Full nodes drain. | `needless-gap`, `lost` |
| Roles | All of the above hold with members, observers and relays, and while roles change. Only a voter or a member makes a record replicated. A relay takes no writes. Dead relays hold nothing up. | all; `received-out-of-reach`, `relay-writes` |
| Observers | One gets what has not been pruned, and a gap for the rest. With `--from-now` it gets all later records. | `lost`, `needless-gap`, `silent-skip` |
| `hops` | A record goes that far, and no further. | `within-hops-missed`, `beyond-hops` |
| Commands | One is handed over at most once, before its deadline, only by its addressee, and in its caller's order. The caller gets that one's reply, or "unknown" at its timeout. | `command-twice`, `-overdue`, `-misdelivered`, `-order`, `-payload`, `-wrong-reply`, `-refused-but-handed`, `-gives-up`, `-outstays`, `-unanswered-in-calm` |
| Wants | A want gives only what it names, never goes back, and ends at the winner. Reads show what it has shown, after a crash too. `fetch` gives a newer value. | `not-wanted`, `want-regress`, `want-fold`, `regress`, `vanished`, `fetch` |
| Files | One appears only whole and checked, once, at its recipients. It resumes after any fault. "Delivered" and "lost" are true. A name never goes back. An offer comes only when asked for. | `file-payload`, `-twice`, `-misdelivered`, `-stuck`, `-vanished`, `-delivered-but-absent`, `-needless-lost`, `-regress`, `-older-after-newer`, `-unasked` |
| Keys | A change locks nobody out, survives a kill, and shows in the team's view. | all; `key-not-taken`, `key-view-stale` |
| Several radios | All of the above hold, whichever radios are up. | all |
| Upgrade | Directories, tokens, cursors and floors of 0.5.0 open whole, robot by robot. Types can be added so too. | all |

Each of these rules has objected to a record that was spoiled for it, in 78 trials.

## Method

Most teams have two or three voters, a member, an observer and up to three relays, on a mesh, a cable and a slow radio or serial modem. Each robot's Python program writes up to 15 types with
uneven keys, subscribes in five ways, reads, waits, claims, wants, calls and serves commands, and sends files, all at once. An operator keeps changing the key.

For 45 to 100 s, nodes are killed, stopped, paused and rebooted with other clocks, and their disks are wiped, restored or damaged, one at a time. Links change between meshes, lines, stars and splits,
with up to 50% loss and 1.2 s of delay. The team then settles, mostly as a line, and all is read once more. Seeds draw the faults, but timing is real, so no run repeats exactly.

Variants add a budget of 4 MiB, power cuts on ext4 images, no broadcast, small MTUs, replayed frames, changes of role, added guests, `--from-now`, real multicast on up to three interfaces,
and an upgrade from 0.5.0 robot by robot. On earlier builds there were also 28 to 32 running nodes, and 128 places of which most were dead relays.

| | earlier builds, from 6700a97d | 27046209 | 8cf0c320 |
| --- | --- | --- | --- |
| Teams | 173 | 30 | 16 |
| Saved writes and deletions | 741,939 | 116,228 | 63,992 |
| Deliveries | 12,787,455 | 2,052,247 | 1,084,080 |
| Reads | 1,682,733 | 344,563 | 178,393 |
| Waits answered | 441,879 | 72,161 | 40,696 |
| Grants | 8,321 | 1,549 | 809 |
| Commands | 145,327 | 21,776 | 11,442 |
| Wants | 11,870 | 1,888 | 1,024 |
| Files sent | 12,319 | 1,889 | 1,057 |
| Whole changes of the key | 398 | 64 | 40 |
| Kills and clean stops | 3,256 | 447 | 245 |
| Power cuts and reboots | 1,480 | 189 | 91 |
| Of those, with unsynced data dropped | 559 | 74 | 48 |
| Pauses | 1,032 | 138 | 61 |
| Changes of the links | 2,379 | 339 | 182 |
| Disks wiped, restored or damaged | 220 | 56 | 30 |
| Nodes upgraded from 0.5.0 | 86 | 11 | 4 |
| Timed warnings | 48,623 | 8,838 | 4,001 |
| Late or missing | 4,349 | 57 | 0 |
| Of those, while the host held something up | 1,970 | 57 | 0 |
| Teams with an objection | 18 | 2 | 1 |

Two of the earlier builds were taken from working trees between commits.

## What scripts found

Reading the newest code found more than the teams did. Each script passed with its trigger left out. None of these was in a release.

| find | cause | fix |
| --- | --- | --- |
| An observer with `--from-now` got none of ten later messages or tiles, and missed messages even as a member. | They were deltas on records that it had declined. | 04c574fe |
| A file's name gave the older file for good, after its sender's wipe or a cancel, if some clock had been fast. | The order rested on times that the sender forgot. | 3abd541b |
| A retired origin's half-sent file stayed `receiving` for ever. | Only the origin could call it lost. | 71f92db3 |
| An idle node sends 277 frames a second, in 6.7% of a core, with 126 teammates absent from a unicast radio with `shared = false`. | Each is called twice a second. | None. The guide says so. |

Scripts found nothing in these: hubs that die or pause at a writer's last value, or carry `hops = 1`; deltas at a former relay, a former carrier and a wiped member; files of all four
classes under kills and wipes; carried files of high priority; files over a gateway; `chown -R` during an upgrade; and waits through relays, checked by export after a kill.
After `chown -R` of every killed node, claims were right with guests absent. `latest` reads waited, and status asked for `rille resume`.

## Every objection

| seeds | objection | traced to |
| --- | --- | --- |
| 4030 | A `--from-now` observer's gap ended inside a record. | The product. Not seen since 1af6d631 and 04c574fe. |
| 5025 | A restored voter's stored tokens gave no more of one stream, and 48 of its waits had no answer after 110 s. A new subscription and a teammate had the records. | **The product, open.** Status said that they waited for word from a relay which had been added, and had never run. That is the listed wait for a dead teammate, but a dead relay should not need retiring. Seen once, on 27046209. No script was tried. |
| 5025 | A wiped voter's two waits for records of its lost disk had no answer. | **The product, open.** Its status named nothing, and the cause is not known. |
| 4264, 4310, 4314, 5107 | A wait for a long-lived time-sensitive record named a neighbour, and had no answer until the team ended, 17 s or more later. | **The product, open.** In the first three the neighbour had saved the record, and had three interfaces, two of which heard nobody. In 5107, on 8cf0c320, it had two on one network, and four waits hung. No team with emulated radios showed it. A guess is that a frame on a deaf interface takes the answer. Two scripts did not reproduce it. |
| 4273 | A `--from-now` observer had confirmed two records up to 3 s before it gave them. | The product, a delay. Their declined bases came about 6 s after its start. |
| 4201 | One warning took 2.9 s on a link with 10% loss, during a change of the key. | The product, where P6 is statistical. A second neighbour's long delay was a wrong guess. |
| 4176 | Four warnings were late or missing, with 128 places, no broadcast and full disks. | Probably the product, since the host was fairly calm. Not isolated. |
| 4009, 4020, 4021, 4025, 4026, 4028, 4029 | Late warnings, and one timeout that came 2.5 s late. | The host, by inference. Its load was 150 to 290, and one team's nodes waited 27 of 33 s for a processor. These teams ran before the harness recorded such waits. |
| 4007 | Records, values and files were missing at the end. | The host and the harness, by inference: a starved line still owed megabytes after the 80 s that it was given. Teams now get more time while they drain, and that profile then passed. |
| 4036 | Two waits and 26 commands had no answer in a line of 32. | The host and the harness. Some process waited for a processor all the time, and the team was still draining at its limit. |
| 4244 | Eight commands ended in "unknown" when their node was killed, up to 13 s after the call. | The host. Each fsync took 0.5 to 1.5 s, so their saves had not been confirmed. |
| 5029 | A last command had no reply. | The product refused the reply with `OverRate`, in the burst of all robots' last commands. The caller's "unknown" was right. |
| 4050 | A last command had no reply. | The harness. The serving program had ended. |

The fourth open stall drew no objection. In 5003, on 27046209, three waits for `latest` values from before a member's restore were answered rightly, but only 125 s after the last fault, with nothing owed for the last 70 s. The cause is not known.

## What was wrong with the check

- Earlier runs had 44% of their warnings late, and put that down to load without measuring it. `nice` did nothing, because the kernel shared the processors between sessions first.
  The harness now records each fsync's time and each wait for a processor. That excuse is generous on a busy host, so **this check says little about P6**.
- Starved teams seldom became sound between disk faults, so 48 earlier teams had only 28 of those. Large writes now pause while a team heals.
- Two older objections were the checker's. In 2047 a value had waited in a client's buffer across a restore. In 3028 it compared versions of 0.5.0 and 0.6.0 on different scales.

## Not tried

Retirement, revocation and copies of a node under load; added nodes that run; more than 32 running nodes; two disk faults at once; restores that a node cannot notice; the Rust and C clients and the bridge;
real radios, collisions and a limited rate. A record of calls cannot judge the shares of wants, thinning and admission, the choice of a radio, or P6 behind 1 GB.

## 0.8.0, after its fixes of losses

A model that wrote none of the fixes added rules to the audit and to the harness: saved endings, `held`, renewals, `level_with`, conflicts, breaks and late records, and withdrawn commands.
Only the harness demands higher fences after a reboot, a conflict for each last write that loses, and a disk for each lasting time-sensitive record. Each new rule objected to a spoiled record.
The host's load was 35 to 95 on 32 cores, so **no deadline was judged on processes**. Nothing after 776646a7 was played, but for replays of the failed cases on 4b089964.

| | 272926f6 | a034bcd3 | 776646a7 |
| --- | --- | --- | --- |
| Teams of the harness, with disks that drop unsynced data | 21 | 28 | 41 |
| Audits, seeds 130001 to 130004 | 1, mixed | 1 | 2, one of them mixed |
| Swarm cases, from 130000001 in all 16 foci | 440 | 2,481 | 3,226 |

The 90 teams saved 100,082 records, and got 2,451,223 events. They made 62,470 reads (46 with conflicts), 27,800 waits, 13,005 calls about tasks (2,447 grants, 985 saved endings), 11,529 of `held` and 13,221 commands (1,476 withdrawn).
They had 277 power cuts, 250 kills, 126 clean stops, 120 pauses, 969 changes of the links, 69 wipes and 11 restores, but only 9 changes of the team. **None lost a confirmed record or granted a task twice.**
The audits passed once two of their new rules were mended: damage may spare a stream, and a retired node refuses `held`.

| objection | where | traced to |
| --- | --- | --- |
| A far node never got lasting records, with a voter absent. | `living` 130000250 | 272926f6. Fixed in cc0c5894. |
| A node's own lost records came without `is_late`. | `restarts` 130000077, 234, 518 and 809; `disks` 130001085 | **Open.** In the last, the clock only lags a teammate's. |
| The same for a token that moves to another node. | 2 teams | **Open:** `moved-token-misses-late-mark`. Only one team was traced. |
| A token got a value twice. | `room` 130000048 | **Open.** |
| `OverRate` with air to spare, on 20 Mbps without broadcast. | `full` 130000179 and 272 | Known. |
| A record was given and not logged. | `restarts` 130000490 and 681 | Both pass on 4b089964, which mends that rule of the checker. |
| Only late. | 27 cases | |
| An earlier time-sensitive write won after a quick restart. | 1 team, on 272926f6 | Known then, and fixed in 3314da54. |
| A mirror ended on an older value. | 1 team | Documented: its client had the floor of a lost write. |
| A few kB stayed owed beside an absent or one-way teammate, or reads were out of step beside a faint one. | 4 teams | Not traced. No record was missing. One status said "stalled" of a type that is never sent. |

Two answers are as the manual says, and still poor. After an origin's second disk fault, its *new* records were marked late for up to 4 s, and none followed a break.
And an export gives a lost disk's time-sensitive records after later ones if they came so. The harness was eased for both, and for a grant that keeps its number after `rille resume --claims`.

## The untraced objections, and the last repairs

A model that had written none of the product played 2b3f69f2. The host's load was 40 to 80 on 32 cores, so no deadline was judged. No record of the old objections survives, so none could be replayed.

| | teams | saved writes | stops | power cuts | lost or restored disks | grants |
| --- | --- | --- | --- | --- | --- | --- |
| The rig of 0.7.0, on 2b3f69f2 | 60 | 33,656 | 414 | 173 | 59 | 1,134 |
| The same on 0.7.0 | 15 | 7,587 | 110 | 16 | 15 | 209 |

The stops include the power cuts. The audit held with seeds 140001 (`--mixed`) and 140002 (`--upkeep`).
Seed 140003 (`--mixed --unicast --rate 4000000`) was **cut off without a verdict**, seven minutes after its load. All its objections were ones that time can mend. Several nodes were full. The debts of two that were watched stood at 5 to 7 MB for three minutes, and then fell to 0.3 MB.
One of those refused reads for over five minutes. Whether the host or the product was slow is not traced.

| objection | verdict | evidence |
| --- | --- | --- |
| Eight teams whose claims fit no order | **The rig's fault.** It did not know the renewed fences of 5cc6ed3a. | 10 of 27 new teams drew it. None of 60 did once the rig allowed one renewal for each reboot of a holder, and demanded it. It objects again to a record without that reboot, and to an old fence after it. |
| Three confirmed values on no second disk, on 0.7.0 | **A product bug by all signs, fixed by 272926f6.** Which history those three had stays unknown. | A script played nine histories of a holder, each with a wipe and a restore. 0.7.0 left no second disk in two: a restart before the refill, and a rewrite before it. Those are the known ones. On 2b3f69f2 all three disks had the value in all 18. No team drew it, with 7,524 confirmed values, but nor did the 15 on 0.7.0. |
| 30 alerts missing from replays, on 782cdb67 | **Two product bugs fit, and both are fixed:** by 6b5e05c5 and 272926f6. That they were the cause is an inference. | `refill-leaves-confirmed-alerts-on-one-disk` holds on 0.7.0 and on 2b3f69f2. `confirmed-alert-leaves-earlier-ones-unsaved` leaves a gap on 0.7.0, and none now. No replay lacked an alert, of 40,636. The rules object to a replay with one taken out. |
| Three values that a subscription from now missed, on 782cdb67 | **Not reproduced, and the cause is unknown.** | The rig got a rule: such a subscription has had each final value that was written after its start. It held for 14,156 values, and for 3,710 on 0.7.0. It objects to a record with one taken out. The audit has no such rule: its subscriptions from now take only `all` types. |

The only other objection was to the order of exports around a disk fault, in 2 of the 60 teams. That was a known issue. feddfc13 mends that order, and neither team was played on it.

| repair | tried | result |
| --- | --- | --- |
| 0ebf6f69, counterfeit boards | Two of them whose modems also share an address | **Both were granted the task with fence 1**, 3 of 3, and not without the modems. That is `shared-modem-hides-counterfeit-clone`. 0.7.0 does the same. Fixed in 10880ea3. |
| 2b3f69f2, files on relays | Its script six times. A further file before the relay comes, five times, two of them under the same name. A dead relay, twice. | Each file that the relay surely had came whole. A dead relay held up no later file. One of 1.5 MB, which it may have had only in part, ended as lost. |
| 221a01f4, two groups | Splits of eight nodes that it was not tuned on, with three seeds each | The larger share of bulk was 3.2 to 4.1 times the smaller with one writer against five (0.7.0: 4.6 to 6.1), 1.0 to 2.1 with two against four (1.1 to 1.5), and 1.0 to 1.2 with three each (1.4 to 2.0). None was late. |
| 534c2d55, `OverRate` | 360 new seeds of `living`, `restarts`, `disks` and `messages`. The first 300 ran on a later build, with the restored `p2_logged`. | No needless refusal. Two of `living` were only late. |
| 1629ce6c, the bridge | Only read, since the host had no ROS. | |

## 0.8.0, with its last features

A model that had written none of the product listed what the manual newly promises, and what judged each. The host's load was 55 to 190 on 32 cores, so **no deadline was judged**.

| new promise | judged by |
| --- | --- |
| A record follows a break, is late, or is of unknown order. Exports have the order of replays. | The audit and the rig |
| A later write that loses is a conflict, also after a fast clock or a short power cut. | The audit counts conflicts. Scripts saw the losing write beside the winner. |
| Endings outlast restarts. Fences rise after a reboot or the operator's word. | The audit and the rig |
| A withdrawn command does not run. | The audit |
| A restore in place is noticed, and `chown -R` costs no write. | The audit, and the script below |
| IPv6, host names and unlisted nodes | [Scripts](addresses.md#an-independent-reading), and not under load |
| `GivenUp`, `claim_any` and closed names; the bridge; offered files that go only to those who ask | **Not judged here** |

The build was the work that became 3e1814e1, just before its last rebase. Four audits held, with seeds 150001 to 150004: two mixed, and one with upkeep.
Nine teams of the rig ran, from seeds 151000 and 152003, eight of them with power cuts that drop unsynced data. **None lost a confirmed record or gave a wrong answer.** Four drew objections about settling:

| seed | objection | by its record |
| --- | --- | --- |
| 151000 | Not in step | It was beside a link with 90% loss, where the manual allows that. |
| 151001 | Claims got no answer. | All three voters had been wiped. Status asked for a restart and `rille resume --claims`, and the rig does not restart. |
| 151002 | 23 commits in 2 s at rest | Its programs were still opening and acknowledging cursors. That this explains all 23 is an inference. |
| 152006 | Still sending at rest | 76 kB of long-lived alerts were owed over a delay of up to 0.4 s. The rig's test for rest leaves those out. |

| change | tried | result |
| --- | --- | --- |
| fd4d5d98, the longer lease | Over 40 kills and power cuts with `chown -R` or `cp -a`, pauses, and clock steps of −30 to 6 s. No real suspend. | The next write beat all that its node had seen. Two early objections were the script's, which could not tell the last write from earlier ones. Writes took 60 ms at most. A start took 0.3 s after a kill, **8 s after a power cut**, and 6 s after a step back of 6 s. |
| 53435f2f, fewer checkpoints | A subscription to poses, alerts and key records on 4 MiB: through six kills, and stalled | As before. The first had every record once. The second had a gap, and held no write up. |
| 8d9d4a4c, bulk at rest | Writes after a rest, over a line, at meetings and after wipes, on two radios | No stall that is new. `lone-record-crawls-on-slow-lossy-unicast` shows on 0.7.0 too. |
| a1164f4f, the start of "auto" | Quiet teams of 2, 3 and 6, simulated | [A pair was late](bugs/radio/pair-is-late-at-a-start-on-auto.md). |

## 0.8.0, with prefixes, backups and revisions

A model that had written none of the product listed what is new since 83d2a22b, and added `--changes` and `--revisions` to the audit. The host's load was 25 to 85 on 32 cores, so **no deadline was judged on processes**.

| new promise | judged by |
| --- | --- |
| A deleted prefix removes the lower values under it on every node, for good, and no others. | The audit and the swarm |
| `rille backup` has all that was saved before the call, and its restore is noticed. | The audit. Its nodes were under load, and none was killed during a backup. |
| One of two edits is chosen, and every node ends on it. | The audit and the swarm |
| The local transport loses and repeats nothing. | Every call of the audit, in Python only |
| Pipes, late marks and closed tasks keep the other promises. | The audit's earlier rules, and the swarm |
| `keep`, observers in `to`, and `"auto"` | Only the swarm. The audit declares its rate. |
| A change of `to`, `read_only`, records of an added type, and the files in a backup | **Not by the audit** |

Each new rule objects to a story that is spoiled for it. The rules for backups and prefixes, and for a revision that goes back, also objected to spoiled records of real runs.

**No audit and no seed showed a loss or a wrong answer.** Each audit had `--changes`, and all but the first had `--revisions`.

| seed | build | further options | saved writes | deleted prefixes | backups | revisions confirmed | stops of nodes | disk faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 180001 | ae4188fd | | 34,081 | 102 | 24 | 0 | 32 | 8 |
| 180002 | A draft of 8dbc2953 | | 49,746 | 171 | 24 | 8 | 30 | 8 |
| 180003 | The same | `--mixed` | 81,915 | 304 | 24 | 3 | 48 | 8 |
| 180004 | c31577d4 | From 0.7.0, three rounds | 19,732 | 41 | 9 | 3 | 25 | 3 |
| 180006 | 35c39a9a | `--upkeep`, cut off | 14,558 | 45 | 6 | 2 | 11 | 2 |
| 180007 | b7c811b8 | `--upkeep`, only the round `death` | 10,230 | 38 | 3 | 1 | 11 | 1 |

The first three restored seven backups of running nodes. No disk dropped unsynced data, and no run changed the key or had a clone. No run had the flood of objections that once followed an application's pause.

- In 180001 [a retired node kept a wiped one out of step](bugs/values/retired-node-keeps-teammate-out-of-step.md). The audit only counts that, and no later run had it.
- In 180003, with full disks, 8 of 16 calls to apply had no answer within 20 s. Claims then took 11 to 45 s at the median, and up to 191 s. That is not traced.
- The audit itself crashed in 180006, when a revision made a `retire` rightly end in `OutcomeUnknown`. It now allows that. That record was judged only for what more time cannot mend.

| build | swarm seeds | foci | only late | other objections |
| --- | --- | --- | --- | --- |
| ae4188fd | 1,204, from 180000 | 20 | 11 | `networks` 180015 and 180031: the known stall of claims on a mesh that routes. The build from before these features fails both too. |
| d965b917 | 480, from 181000 | 12 | 1 | `everything` 181010: the known excess of work in one step. That earlier build fails it too. |
| c31577d4 | 1,284, from 182000 | 21 | 15 | None |
| 35c39a9a | 1,120, from 183000 | 14 | 5 | `full` and `prefixes` 183070: one `OverRate` on 20 Mbps without broadcast. That kind is known, but ae4188fd passes this seed of `full`. |
| b7c811b8 | 360, from 184000 | 15 | 0 | None |

That is 4,448 seeds, far short of the goal of 30,000, and of 5,000 on the final code. The last two builds played none of `everything`, `networks`, `large`, `keys`, `living` or `detours`.

## 0.8.0, the release

A model that had written none of the product played real teams on 7d1eabc8 and later builds. It extended the rig of 0.7.0, which is no part of the repository, and read the audit's newest rules.

**No confirmed record was lost, and no task was granted twice. Four wrong answers were found, all after a lost disk. Two are fixed, and two are open.**

### The runs

The product was frozen at aaab643f. The release, f09ef677, adds the two fixes and two changes of the measured rate. The host's load was 15 to 90 on 32 cores.

| the rig | 7d1eabc8, and two drafts | aaab643f, some with the two fixes | f09ef677 |
| --- | --- | --- | --- |
| Teams of 3 to 16 nodes | 85 | 30 | 6 |
| Saved writes and deletions | 176,056 | 73,178 | 6,864 |
| Events handed over | 3,019,615 | 1,334,875 | 139,000 |
| Reads; waits | 157,771; 23,374 | 69,412; 12,047 | 7,369; 1,252 |
| Grants | 4,727 | 2,965 | 293 |
| Deleted prefixes; confirmed revisions | 1,183; 42 | 569; 36 | 77; 4 |
| Backups and exports of running nodes | 144 | 196 | 23 |
| Kills and clean stops; pauses | 553; 190 | 208; 51 | 33; 7 |
| Power cuts; those that reset the kernel's clocks | 418; 90 | 112; 35 | 13; 6 |
| Wipes; restores; filled disks | 75; 13; 45 | 25; 23; 10 | 2; 3; 0 |

| audit | build | options | saved writes | verdict |
| --- | --- | --- | --- | --- |
| 200001 | 7d1eabc8 | changes, revisions | 72,884 | A round took over 120 s, which ended the faults. |
| 200002 | 7d1eabc8 | changes, revisions, auto, fast | 50,971 | Held |
| 200003 | 7d1eabc8 | mixed, changes | 74,737 | Held |
| 200004 | 7d1eabc8 | upkeep, changes, revisions, unicast, auto, fast; three rounds | 21,316 | Held |
| 200005 | 7d1eabc8 | from 0.7.0, changes, revisions; two rounds | 20,957 | Held |
| 210001 | aaab643f | deadline, changes | 32,101 | Held |
| 210002 | with the two fixes | changes, revisions, auto, fast | 42,562 | Held |
| 210003 | the same | deadline, revisions, auto, fast | 57,693 | Late |
| 210004 | the same | mixed, changes, revisions; four rounds | 27,999 | Held |
| 210005 | the same | deadline, auto, fast | 38,263 | Late. [One rule was too strict](test-corrections.md#a-retired-node-and-a-closed-name). |
| 210006 | the same | deadline, revisions | 41,274 | Late |
| 240001 | f09ef677 | changes, revisions, auto, fast; three rounds | 13,550 | Held |

| deadlines | host's load | late, of the flood's own deliveries | longest | late, of all others | longest |
| --- | --- | --- | --- | --- | --- |
| 210001 | 15 to 36 | 0 of 5,958 | 485 ms | 0 of 56,403 | 385 ms |
| 210003 | 27 to 46 | 28 of 9,990 | 1,252 ms | 0 of 107,567 | 438 ms |
| 210005 | 27 to 46 | 22 of 7,680 | 1,645 ms | 1 of 74,183 | 581 ms |
| 210006 | 27 to 46 | 11 of 4,044 | 919 ms | 10 of 59,680 | 547 ms |

A flood that all nodes start together is a known exception to P6. The ten in 210006 were of one node, which logged a commit of 358 ms then. The one in 210005 is not traced. Whether the options or the host made the difference to 210001 is not known.

| swarm | seeds | foci | only late | other objections |
| --- | --- | --- | --- | --- |
| 7d1eabc8 | 2,658, from 200000 | 22 | 32 | 5 |
| Two drafts | 3,087, from 201000 | 14 | 21 | 2 |
| aaab643f | 5,096, from 211000 | 22 | 47 | 7 |
| f09ef677 | 240, from 241000 | 10 | 5 | 3 |

`large` and `crowds` had a quarter or a sixth of the others' seeds. A thousand seeds take about 32 minutes of a core. With the earlier sections, 0.8.0 has had about 22,000 of the 30,000 that were its goal.

### What judges each new promise

| promise | the audit | the rig, with power cuts that drop unsynced data |
| --- | --- | --- |
| `within` and `claim_any` leave no task held that they did not grant. | yes | yes |
| A name is closed only while free, and for good. A saved ending stands. | yes | yes |
| A deleted prefix takes the lower values under it, and no others. | `--changes` | yes |
| A backup or an export of a running node has all that was saved. Its restore is noticed. | `--changes`, backups only | yes, also when the node is killed meanwhile |
| One of two revisions is chosen, and all nodes end on it. | `--revisions` | yes |
| Records of an added type arrive. Nothing owed is lost when `to`, an urgency or a budget changes. | no | yes |
| An archive keeps everything, and an observer in `to` gets everything. | no | yes |
| An offered file comes to those who ask, and to no others. | no | yes |
| `rille sub --exec` with a cursor runs each record, in order, through kills and failures. | no | yes |
| The local transport loses and repeats nothing. | Python | Python, and Rust through the command |
| Pipes and `"auto"` keep the other promises. | `--auto --fast` | yes |
| Parities give only what was written. | no | crowds of 14 to 16 |
| A reboot that resets the kernel's clocks delivers nothing expired, and loses nothing. | only on separate machines | yes, in time namespaces |
| Other files that fill a disk cost no confirmed record. | only on separate machines | yes |

Twenty records were spoiled for the rig's new rules, and it objected to each. Not judged on processes: that a duration in `keep` prunes on time, that `read_only` refuses, and the C client.

### What was wrong with the audit

| rule | it let pass | now |
| --- | --- | --- |
| Notes survive. | The loss of any note after one prefix had been deleted on a node that had ever had a fault. It excused 3,065 of a run's 3,179 notes as they were written. | A deletion is below what its node next writes. That excuses 2,309, of which receipts alone excuse 1,197. |
| A disk or a backup has each saved value. | An older value, if the origin's disk failed at any later time. | The fault must come first. |
| A backup is whole. | Any missing record that the cursor had passed, and a key. | Its stream needs a gap. Each file is searched for the key. |
| One of two edits is chosen. | The refusal of both, and a run without any revision. | A rival must be taken up. |

Each has a test that fails on the old rules. The first attempt took a deletion's receipt for its version, and objected to two right reads: a node that is behind makes its deletions again, with higher versions.
A real record was then spoiled in 21 ways. Two passed: the older value above, and the oldest record of a stream that has a gap, which pruning may have taken.

### Finds

| find | by | outcome |
| --- | --- | --- |
| Part of a large, long-lived value stays owed once its writer has restarted, and holds up a handover until it expires. 0.7.0 owes it too. | The rig, 200121 | Fixed: `half-sent-value-holds-up-handover`. It may be the few kB that stayed owed in earlier checks. |
| A blank disk answers `Invalid` for a type that a revision has added, and so ends open subscriptions and waits. | The story, and the rig, 200404 and 200406 | Fixed after the freeze: `blank-disk-calls-added-type-invalid`. |
| Such a node also accepts an acknowledgement, and drops its marks of that type. The cursor then repeats records. | A test of that fix | Fixed after the freeze: `blank-disk-drops-acknowledged-type`. |
| After a wipe, `held()` answers without a task that the node holds. A script had that for 0.1 to 0.5 s in 16 of 16, and the rig for over 0.7 s. | The rig, 210121 | **An open wrong answer:** `held-omits-task-after-wipe`. |
| A wiped node's export had 18 records of a teammate's lost disk after all later ones. Its replay, and the three other exports, had the right order. | The rig, 210112 | **An open wrong answer:** `export-puts-lost-disk-last`. It does not show if the reader keeps its disk. |
| Two of 16 commands had no reply in 20 s, in a calm line of eight with many links that work one way. | The rig, 210103 | Open. Scripts made 392 calls over the same links, and each had its reply. |
| After a revision on 250 kbps without broadcast, 47 records were late and a burst took 34 s. | `revisions` 229059 | Open, of a known kind. It passes without the revisions. |
| A blank disk took 130 s to vote, on full air. Each teammate had sent up to 580 kB of claim messages in a boot. That it read them all is a guess. | The audit, 200001 | Open, as `messages-95503753`. Skipping to a snapshot would take a wire item. |
| Both marks of a break without a fault, after eight missed boots. | `everything` 200074, and by their marks 231263 and 231282 | Open. The answer is "unknown", as [designed](breaks.md#marks-name-their-disks). The checker was not eased. |
| Claims wait for over 70 s on a slow mesh that routes. Headers take over half of the air. | `networks` 200059 and 200079 | Open, of a known kind. Both pass without the routing. |
| Key records stand still for 6 and 14 minutes on such a mesh. | `networks` 241007 and 241014 | Open. The second settles in 3.9 h, and on 7d1eabc8 in 67 min without an objection. |
| Pruning subtracts below zero while reads fail, so a debug build panics. | `keys` 222337 | Open: `keys-222337`. |
| A newcomer gets a gap for two records that the team had given up, and that an image had brought back two seconds before. | `disks` 211414 | Open: `disks-211414`. Their writer had had some twenty disk faults. |
| A needless `OverRate` on 20 Mbps without broadcast; a slow call in a team of 29 on 69 kbps, and in one of 29 on 404 kbps. | `full` 225006; `everything` 231269 and `keep` 250003 | Open, of known kinds by their symptoms. |
| A needless `DiskFull`; a wanted value that a relay keeps; a wait behind a relay that has left a line. | `guests` 201094; `guests` 200075 and 201004; `large` 200099 | Open, of known kinds by their symptoms. |

In one crowd of 16, parities solved 7,182 symbols. Another 15 solutions were wrong, and their check of 32 bits caught each.

The rig's other objections were no faults. Two teams were out of step beside a link that lost most frames. A file waited at a node that had become a relay. One asked for an offer on a full disk, and gave the call up after 0.5 s.
A command was dropped after its robot's wipe and its caller's restart, as the manual allows. One was a mistake in the rig's rule for prefixes. A team of eight full nodes without broadcast was still draining after 260 s, and its first attempt was cut off without a verdict.
One team went on counting 152 bytes as owed over a link that works one way, with no record missing. That is not traced.

### The story of a team that is out of reach

`tests/bugs/fixed/team-is-changed-out-of-reach.py` plays Kestrel's eight nodes and their load, in about 20 s. A revision adds a type, raises a priority and names the spare lander in `to`. A mule takes it to two rovers, and brings their records back.
A lander is backed up, loses its disk and is restored, and four nodes are killed. It passed on 7d1eabc8, aaab643f and f09ef677. It fails if the spare lander is left out of `to`. `rille team upgrade` is not built, so that part is not played.

### The last swarm of 0.8.0

2,336 more seeds from 250100 ran on f09ef677, 32 at a time, in every focus but `everything`, `large` and `crowds`. Six batches had not ended, and are not counted. 27 seeds were only late, and five had other objections:

- `keep` 250411: a writer is told that two records are lost, though all were delivered. It passes without that type's `keep` of 594 ms, and 7d1eabc8 has it too. Perhaps a wait takes a record that was pruned for its age for a lost one.
- `networks` 250129, 250314, 250422 and 250427: stalls on meshes that route. They were not compared with an earlier build.
