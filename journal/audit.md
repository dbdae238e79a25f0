# The audit

## The problem

The simulator and `rille run` share one checker, written with the protocol in view, and neither cuts real
power. The audit was written from the documents and the Python client, without reading `crates/check`.

## Decisions

- **Read a copy of the disk before each restart.** The first plan was to look for saved writes in the subscriptions
  at the end. That proves little: peers refill a node, so a missing fsync hides for every record that was sent. A
  node without a radio on a copy shows exactly what the disk kept. With fsync stubbed out through `LD_PRELOAD`, one
  power cut lost 477 of the 1,167 writes looked for, and the audit named them. `rille export` has since
  [replaced](#the-audit-at-the-users-conditions) that node.
- **Half the reads carry no floors.** The client turns a regression into "catching up" or skips it, which is its job,
  and would hide the node's own mistakes.
- **Compare bounds for P5.** A time noted after the handover is late whenever the audit freezes the application. So
  the node's deadline is compared with the receipt's time, and the time *before* the call with that deadline.
- **Beacons on separate machines.** The times of partitions could have come from whoever injects them. Twenty
  datagrams a second need no such input, and also show frozen hosts. They excuse a host that stalls for 400 ms.
- **A radio of its own,** from the documented header. It can hold frames back, and shares no code with the product.

## What it found

- A node that lost its disk after its peers had pruned never voted again, and its named cursor stuck. On separate
  machines, all three such nodes then filled their budgets and stopped taking records.
- After a wipe and then a rollback, an old value was stamped again above a newer, replicated one.
- A hole stood for good while a retired node that was still running held the bytes.
- Warnings were late for a second or two after a one-way partition healed.
- From reading the code: scans of compressible values overran gRPC's message limit, a crash could keep part of a large
  batch, `none` types ignored `max_rate`, and several limits were unstated.

## Wrong guesses

- The stuck cursor was first reported as wrong pruning. The records were there; the cursor never reached them.
- In the first run on separate machines, 94 deliveries to the slowest host were late. Each empty `latest` record had
  added a key, and the application stored thousands of floors twice a second. That and a yield after every event were
  removed. The second run had none, and the third had 409 during a refill, so that was not the whole cause.

## Earlier results, on 75a2756

The separate machines were seven virtual hosts with one AMD EPYC core each, on unicast at MTU 1500. In 290 s they had 28
power cuts, 21 of them in three cuts of the whole team, and two partitions, two pauses, a rollback, a wipe, a replaced
host and a retirement. The other runs had six nodes on one 32-core virtual machine, with a load average of 20 to 40
from other work.

| | separate machines | `--seconds 110`, seeds 3 and 4 | 16 MiB records |
| --- | --- | --- | --- |
| Saved writes | 80,651 | 49,495 | 21,284 |
| Disks read after a stop | 34 | 84 | 43 |
| Times that a saved write was looked for on one (P1) | 46,878 | 56,135 | 24,988 |
| Replicated writes looked for on every peer's disk (P2) | 3,095 | 2,695 | 1,159 |
| Deliveries checked for order (P3) | 374,383 | 195,719 | 82,596 |
| Reads (P4) | 34,519 | 20,303 | 8,061 |
| Time-sensitive records checked for age (P5) | 334,082 | 167,709 | 69,201 |
| Violations of any promise but P6 | 0 | 0 | 0 |
| Deliveries later than 500 ms (P6) | 440 of 125,462 | 9 of 40,279 | not checked |
| Their delay, median and p99 | 6 and 93 ms | 14 and 141 ms; 11 and 151 ms | |

The last column is `--seed 8 --seconds 100 --budget 128 --rate 20000000 --bytes-a-second 250000`.

P6 did not hold throughout. On separate machines, 31 deliveries took up to 1.3 s in the two seconds after a one-way
partition healed. The other 409 went to the slowest host, whose one core also ran the application, in the five seconds
in which a wiped node was refilled. The nine on one machine took up to 0.9 s, and their cause is not known.

With `fsync` replaced by a function that does nothing, one power cut of the whole team lost 477 of the 1,167 saved writes
that the audit looked for, and it reported each.

## The run on ff26829

The run was cut to the first 106 s of the 176 s plan of faults, before
its outcome was known. That left out the third cut of the whole team, the retirement and the replaced host. Both the
build and the cores a host changed, so the run does not show which of them ended the late deliveries. A run of 1,000 teams
was not made.

The hosts had 18 power cuts and 38,419 saved writes, broke no promise, and had none of 62,518 deliveries late. On one
machine, seed 3 and a run with 16 MiB records were clean. Seed 21, at a load average of 40 to 57, missed P6 in 34 of
17,924 deliveries. Each of those writes itself took 0.6 to 1.0 s to return, on several nodes at once, which suggests the
shared disk.

## Checks added after the core's rework

Reading the documents again showed answers that the audit took on trust: a wait that ended in `expired`, any gap on a
node that had lost its disk, and a winner on which all nodes agreed. Each now needs its cause. The new checks found
nothing in three records of earlier builds.

The gap of seed 3 on `efc3e6e` was a record that only the retired node had. That node came back 0.2 s after its
retirement was agreed. One teammate gave the record up, and the four others took it. The promises now say that such a
record is a gap to all or to none, and the audit checks that also for teammates with a new disk.

Ten runs on one machine, over three builds up to `27b9d7b`, broke no promise. One showed a crawl:
`--seed 38 --seconds 100 --rate 20000000 --budget 128 --bytes-a-second 250000`. A node was wiped, and rolled back nine
seconds later. Its teammates then took 160 s to send it the last 670 kB over an idle radio, and two of them said that
large frames were being lost, which the radio did not do. [coding.md](coding.md) has the likely cause.
None of these ran on separate machines.

## Waits on a retired node

An engineer's run reported three waits that ended in `expired` without a cause. The check was wrong: their node had been
retired, the team had given the records up, and the promises say that a wait for a gap ends so. `c0e86b8` accepts that
cause, unless a teammate acknowledged the record or handed it over.

Seed 43 on `6c72780` then failed that last condition. The retired node's waits for offsets 315,277 to 1,535,289 of a run
ended in `expired`, and two seconds later those for 1,678,021 and 1,717,379 ended in *replicated*. No teammate's disk had
the earlier records, so the fault lies in the later answers: P2 says "and everything before it in its stream". Across a
lost disk the audit does not ask for that, and one could treat a retirement alike. The documents do not say so, and the
check was left as it stood before the run.

## The runs on 0.2.0

The whole plan of faults ran twice on seven hosts. The rehearsal, on `657c553`, had 79,249 saved writes, broke no
promise, and had none of 124,476 deliveries late. The second run is [below](#the-second-run-on-020).

In both, the retired node's status showed debts that did not fall, so its interface's counters were read: 1.0 and 1.3
MB/s, with no load. A record from before 0.1.0 has the same status. On the emulated radio, in seeds 42 and 43, those
debts reached zero. The guess is that on unicast nobody tells a retired node what they hold. No check looks at what a
node sends, so the audit passes such a run.

On one machine, `6c72780` passed seeds 3, 41 and 42, with 67,160 saved writes and none of 59,451 deliveries late. Seed 43
had the six violations of P2 described above.

## The runs on 0be66fc

That commit is meant to fix both faults of a retired node. Seeds 43, 44 and 45 ran once each, with the checks unchanged,
and passed. A seed does not repeat its timing, so the records were read to see whether the case had come up:

- In seed 43 it had. Seven waits for `all.key` records that no teammate got ended in `expired`, and the wait for the
  record after them failed with "retired".
- In seed 44, two waits failed with "retired", although all 168 `all.key` and 240 `all.mission-critical` records of that
  node were handed over on all five teammates. One teammate's named cursor had been told of gaps in both streams two to
  three seconds before. The guess is that one neighbour's own gap is taken for the team's. No check asks for the cause
  of that error.
- In seed 45, every `all` record of the retired node's bulk streams reached a teammate, and no wait failed so.

That guess was right: a script in which a wiped neighbour skips pruned records gives the same error.
[swarm.md](swarm.md#a-fourth-round-waits) has the fix.

## Stricter checks of a retired node

`c0e86b8` excused an expired wait of any type once anybody had asked to retire its node, and the "retired" error needed no
cause at all. Now both need a retirement that succeeded, and for a wait a bulk `all` stream with a record that no teammate
kept. The time is that of the call, because a retirement takes effect before its caller has the answer.

Seeds 51 to 54 ran once each with `--seconds 110 --deadline`, at a load average of 23 to 34, the first two without the
last two fixes. All passed, with none of 77,457 deliveries late. Only seed 51 had a wait that failed with
"retired", and it had its cause.

## The second run on 0.2.0

On `6c72780`, seven hosts had 28 power cuts and 78,065 saved writes, broke no promise, and had none of 123,745 deliveries
late (median 5 ms, p99 59 ms). Seeds 53 and 54 had none of 38,770 late.

## New checks for 0.3.0, and three faults

Reading the documents again gave mixed batches, SIGTERM, a ruined block, a radio without broadcast, a check that the team
falls quiet, and P1 and P2 for time-sensitive records. Those had been listed as beyond checking, but `rille export` shows
them. Giving `all` records a shared key would have let a later one stand in for a late one under P6, so that check now
goes by the record.

The first runs were of `c7a5728`, and the rest of `562b5a1`.
Seeds 61, 62, 63, 65 and 67 passed, with none of 109,581 deliveries late, as did seed 69 with
16 MiB records. Seeds 64 and 68 on unicast and the seven hosts had only the first fault below, and seed 70 the second.

**Waits on unicast.** The first run without broadcast passed, but 392 waits had expired where broadcast has 3. The
promises let such a wait expire, so nothing had asked why, on the separate machines either. Four idle nodes on loopback
show it: `rille put pose k v --replicated` says `replicated` on the first two and `expired` on the others, every time.
`fill_confirmations` drops an answer when it fills a frame for any other node. With that condition turned round, as an
experiment, none of 678 waits expired. The first form of the check asked for the whole team to be calm, which on one
machine it never is: seed 64 passed it, and has 420 violations under the present form.

**A retired node that catches up.** In `--seed 70 --seconds 110 --nodes 8 --rate 12000000`, the retired node refused 11
reads. Two teammates had just been wiped, and three others had sent its values again, in runs that bear its name and their
boots. Those were handed over from 1.1 s before its log says that its disk is behind: `learn_end` takes any unknown run of
its own name for a lost past.

**Pruning of living records.** The first runs with exports had 180 findings, on disks that had just pruned. `prune` takes
a time-sensitive run up to its durable end, whatever its age. One node alone shows it, with a warning that lives for an
hour, a budget of 4 MiB and eight tiles of 300 kB: the export then has a gap in its place. No subscriber can tell, because
the record is sent from memory and a restart would expire it. The promises do not allow it. The check excuses a missing
record only if nothing older of its stream is left, which still catches a lost end of the log.

**The replaced host.** An earlier rehearsal had findings on `rover-5`, which were put down to a launcher that did not record
its wipe. That record is gone. In the new run the replaced host has none, and deleting its one `disk` event from the
record gives 107, so the explanation fits. A start without a log is now recorded as a wipe, whatever the launcher says.

On the seven hosts the retired node now owed nothing and fell quiet.

## Fixing the three faults

**Waits on unicast.** Answers now stay until a frame leaves for their origin, are due only for that outlet, and go when
the origin does. The question had the same flaw: it always left in the first outlet's frame. Asking every neighbour would
cost two frames each, so one is asked first, and all after 100 ms without an answer. That saving was not measured.

**The retired node.** Skipping the test on a node that knows of its retirement would leave a race, because the run can
arrive before the claims. A pattern in the boot's 48 bits would have made two writers of one run too likely. So the run has
an ancestry of its own, in a spare bit of the label.

**Pruning.** The disk holds no ages, so the store notes when each sixteenth of a lifetime began in each run. Sparing all that
lives would have let a pose with an expiry of an hour fill the budget, so superseded values are still voided.

On `de1e1a0`, seeds 68 (unicast) and 70 passed once each, at a load average of 24 to 34, without the excuse for pruning.

### Siblings

Every `fill` of the core was read for state that one outlet can use up for another. Two more had it:

- The type table left in the next frame, for anybody. Six nodes with different team files had 3 or 4 of 6 streams after 2 s.
- Hearsay had one timer and one list of news. In a star of six, debts stood after 20 minutes, and now clear in 36 s.
  With broadcast they take 336 s in that test. The guess is that a lost item comes again only in the slow rotation.

### Why the checker missed them

It judged only what was delivered. Any `expired` of a time-sensitive record was accepted, "catching up" was never reported
to it, any budget excused any refusal for room, and nothing asked that a wait ends. It now asks for
[reasons](../crates/check/rules.md#needless-answers). It would still miss two of the faults: a retired node never runs again in the
simulator, and nothing there reads a disk's time-sensitive records. It finds the first in 1 of seeds 1 to 200, because only
one such write in a hundred waits. Raising that share would change the timing of every regression seed.

The new checks found two waits that never ended:

- Disk case 4050: a value was dropped for a successor that damage then took. Only a loss of the same version ended a wait.
- Seed 31440: a wait moved to a copy, and from there back to a newer write that the search had passed.

With both fixed, they objected in none of swarm seeds 2001 to 3000 and disk cases 20001 to 23000. An experiment with tighter
limits and thirty times the waits, over 700 seeds and 3,000 disk cases, had no needless expiry or refusal. Sixty cases had a
claim open for 4 to 10 s. The two that were traced waited out the 4 s patience for holes after a disk fault, once or twice, so
the limit is 20 s.

## The runs on 0.3.0

Three runs of `64d5019`, once each and with the checks unchanged, had no finding: the whole plan of faults on seven hosts,
and seeds 81 and 82 (unicast) at a load average of 51 to 63. They had 152,907 saved writes, and none of 217,664 deliveries
was late. [The audit's page](../docs/internals/audit.md) has the table for the two seeds.

The three faults of `562b5a1` did not show:

| fault | on `562b5a1` | on `64d5019` |
| --- | --- | --- |
| Waits that expired with a neighbour at hand | 5,281 of 8,459 on seven hosts, and 403 of 1,686 in seed 68 | 0 of 8,887, and 0 of 1,561 in seed 82. Four idle nodes say `replicated` 16 times of 16. |
| A retired node that catches up | 11 reads in seed 70 | None. That is weak evidence: only one earlier run met the case, and seed 70 was not repeated. |
| Pruning of living records | excused | None of 2,183 looked for was missing, without the excuse. The lone node's export has its warning. |

The hosts' record was also read for the answers that the checks allow:

- All 8 waits that expired were on `rover-1`, while it was cut off from the rest.
- All 98 reads that said "catching up" were on the node that was rolled back and the two that were wiped, within 7 s of
  their start.
- All 1,874 writes that were refused for room came between 46 s after `rover-5` went down to be replaced and 6 s after it
  was back. That fits records being kept for it. No check asks for the cause of such a refusal, and the list of unchecked
  promises now says so.

In seed 81 the retired node made no write after it had heard of its retirement, so only the other two runs show that refusal.

The hosts' delays were longer than on `562b5a1`: median, p99 and longest were 5, 29 and 113 ms, against 3, 15 and 47 ms. One
run each, on different hosts, cannot tell whether the code is the cause.

One more run on seven hosts, of `1a57e3e` (after the fix `91d7ef6`), had no finding in 101,524 saved writes and 168,854 timed deliveries, refused no write for room, and is now the page's first column.

## The audit at the user's conditions

A check by other means found wrong answers in 0.3.0 that the audit had passed. It had run at 8 to 40 Mbit/s, and drew no
subscriber that starts now, no overlapping batches, no overload and no forged tokens. It was rewritten from the documents and
the Python client, without reading the core.

### Decisions

- **Faults come in rounds.** The promise about values now has three conditions, and the old audit's back-to-back disk faults
  broke them at once, which would have left that promise unchecked. The conductor now waits for a whole team between rounds, and
  `conditions.py` judges the conditions again from the record, so hand-made faults on separate machines get the same check. The
  price is time: a run takes about three minutes, where it took one.
- **Export in place of a node on a copy.** A node now sees that its files are copies, so that node would have been a restored one.
  With `fsync` stubbed out, one power cut of eight hosts gave 790 findings of P1 in the 1,453 writes looked for. Waking alone,
  which the copy also showed, is now a fault of its own.
- **A silent restore keeps hard links** to the backup's files, and writes the old bytes back into them. That keeps birth times, as
  a disk image does, without a loop device or root. [Change times](epochs.md#noticing-a-restore) have since replaced birth times, so
  the node notices that too. The audit now demands that it does, and only the simulator plays restores that stay silent.
- **A broadcast radio between hosts.** The hosts have only unicast, where seven copies of each pose alone would overload 1 Mbps. One
  radio process on one host would have made partitions between the others impossible. So each host passes frames to all, and queues
  what it hears at the team's rate. It has no collisions.
- **Values are ranked by the highest version that they ever have.** Receipts would miss a held write that is later raised above
  the reply to it.
- **Only the flood may be refused for want of air.** At first any time-sensitive write could be, unless with `--deadline`, for fear of
  busy machines. A review called that too lax, and no run had needed it. On unicast it is still allowed.
- **Large batches are mostly `none` records.** They fill the budget and take several commits, but no air.

### What it found

- **Overload that starts on all nodes at once broke P6.** On nine hosts at `491bd42`, 86,288 of 541,278 deliveries were late. All but
  2,366 were in the floods, and 19,011 of those were poses and 4,844 warnings, of a higher priority than the flood. Eleven warnings
  never came, two waits expired, and once no key record arrived for 5.6 s. The simulator showed it too, given the same load: 2,166
  of 100,492 at `c5a6b5d`. The project's own overload scenario is steady, and has one large key a node.
- **A subscriber that mirrors every origin kept deleted values,** when the deleting node wrote the key again before the subscriber had
  read. The documents allowed that, but also recommended such a mirror. The deletion is now delivered.
- **A crawl after a restore,** in seed 4 on `cea4eaa`: the last 1,574 bytes took 83 s over an idle radio, while the retired node sent
  30 kB. The run failed the check that a level team falls quiet. The records show that all five teammates owed those bytes to one
  node and hardly sent them. That fits a listener that has pledged to refuse the retired node, whose repeats made the others take
  the bytes to be on their way. `6d4b096` counts on nothing that a retired node sends. In a scripted team on a perfect radio, 3 kB
  took up to 2.1 s without it and 0.34 s with it, over 24 rounds, and a test keeps that. The 83 s themselves were not reproduced.
  The audit's last two samples were then 15 s apart, and are now two, so a crawl as thin as that may pass it.

### Wrong guesses

- The 2,366 late deliveries outside floods were nearly all the audit's own. A frozen host's radio replayed what the kernel had kept, and on a
  full channel that queue stood for half a minute. It now drops those frames.
- The first check of subscriptions that start now objected 379 times, on two nodes that were being refilled. The present is the
  place of a subscriber that has read all that it can, and other subscribers were past a hole. The check now spares disks that have
  had a fault.
- Two runs called it a crash when SIGTERM came within a millisecond of a node's start.
- The first check of the hosts' record had not ended after four minutes. Beacons note a lasting silence twice a second, and each claim was compared
  with every note.
- Seed 4 on `d5ec5a2` said six times that a node was in step though alone. Its links had been cut 55 ms after its boot, within a slack
  that was meant for beacons.
- The longer run of `d5ec5a2` on the hosts first showed 11,534 findings of P5, 3 of P3 and 1,188 late records outside floods. Some records
  had arrived 134 ms before they were written: the hosts' clocks had drifted past the 0.1 s that was allowed. With each host shifted by half
  the difference of its least delays to and from `rover-0`, none was left at an error of 50 ms. That was done by a script of its own.
  `check` [now does it](#clock-offsets).

### The runs

| commit | where | result |
| --- | --- | --- |
| `491bd42` | nine hosts | 172,005 writes. Only the findings about overload above. |
| `2c3bd19` | nine hosts, Rille's unicast at 6 Mbit/s, no loss | 64,428 writes, no finding, none of 172,446 deliveries late. |
| `6565277`, after a fix for floods | nine hosts | 55,801 writes. 2,255 of 161,900 late, 94% of them in a flood's first second, and 39 outside floods, just after a pause. Clocks were not shifted. |
| `6565277` | one machine each, seeds 10, 11 and 112 to 120 | No finding, without `--deadline`. |
| `d5ec5a2` | one machine | Seeds 1 and 23 passed, as did seed 22 on unicast with `--deadline`. Seed 21 had 20 of 38,607 late, all in floods. |
| `1d1c2d6` | one machine | Seed 1 passed. The other runs of these two commits are below. |

Seed 1 also passed on `a115e22`, without `--deadline`. No run has `f9a5a9e`, which changed the core after that.

The three runs of 0.3.0 that the page used to show had 150,905 saved writes and no finding, at 8 to 40 Mbit/s.

### The last runs before bursts were announced, and the first after

These are single runs with `--deadline`, on builds of the dev profile. Only P6 was broken, and only in floods.

At `a203469`, eight nodes on one machine at a load average of 30 to 40 (seed 26) had no late pose or warning, of 24,689 in floods
and 42,302 outside them. 68 of the flood's own 6,810 deliveries were late, by up to 529 ms. The runs in the table are from before
bursts [waited for admission](../crates/urgent/protocol.md#the-air-for-time-sensitive-records).

| | nine hosts | nine hosts, a longer run | one machine, seed 26 |
| --- | --- | --- | --- |
| Commit | `1d1c2d6` | `d5ec5a2` | `1d1c2d6` |
| Saved writes | 58,308 | 124,159 | 18,819 |
| Power cuts | 33 | 34 | |
| Times that a saved write was looked for on a disk (P1) | 42,267 | 112,823 | 13,547 |
| Replicated writes looked for on peers' disks (P2) | 5,909 | 13,329 | 1,128 |
| Deliveries checked for order (P3) | 290,974 | 598,792 | 75,060 |
| Reads (P4) | 37,059 | 75,502 | 10,888 |
| Time-sensitive records checked for age (P5) | 419,827 | 833,622 | 95,037 |
| Claims granted (P7) | 587 | 1,182 | 237 |
| Violations other than P6 | 0 | 0 | 0 |
| Late without a flood (P6) | 0 of 102,913 | 0 of 219,688 | 0 of 17,877 |
| Their delay in ms: median, p99, longest | 51, 193, 335 | 52, 196, 421 | 47, 196, 359 |
| Poses and warnings late in a flood | **79** of 50,659 | **416** of 111,399 | **2** of 6,196 |
| The flood's own records late | **697** of 20,094 | **2,666** of 55,026 | **25** of 5,376 |
| The longest delay in a flood, in ms | 1,206 | 1,772 | 1,123 |

On the hosts, 99% and 95% of the late records were written in a flood's first second.
The rest came later in a flood, or just before one.

The hosts were virtual, with two AMD EPYC cores each, `--budget 12` and `--bytes-a-second 4000`. Their speeds may differ by a
factor of two, and their traffic is tunnelled. Eight founded the team, one joined and one was retired. Each run had three power
cuts of the whole team, a one-way partition, a pause, clock steps, a slow disk, a full one, forged tokens, a wipe, a ruined
block and the three kinds of restore. The longer one had two more partitions.

The hosts' clocks were up to 151 ms apart. Each host's times were shifted by its offset, taken from the least delays in both
directions, and then checked with an error of 50 ms.

The single machine had 32 cores that other work shared, at a load average of about 20. At one of up to 75, two more runs of
`1d1c2d6` broke P6 outside floods too, and no other promise: seed 24 had 1,136 late of 28,989, and seed 25, on unicast at
8 Mbit/s, 229 of 31,594.

## The audit of 0.4.0

Reading the documents again gave three more checks or faults: a refused burst is answered within the deadline, the later of two
unseen writes wins while clocks are right, and a log is set aside and moved back. On the hosts, a loop-mounted image gives a
restore that the node cannot notice.

### Clock offsets

The script had taken offsets from Rille's own least delays, so a product that is slower in one direction would have moved them.
The beacons now carry their sender's time. One offset for each boot of a host was enough: what remained was within the 20 ms that
`check` allows, and over 2 ms. A fit of the drift was not tried.

### A cursor that goes back

`rover-3` lost its log, and its new cursor was given a gap for two pruned records and went on. The old log was then moved back,
with the old cursor, which resumed in order with those two. The check kept each record at its first delivery, and so saw them after
later ones. A cursor lives on its disk, and order across a fault is not promised. The check now leaves out what fills such a gap,
and holds each subscription to the order by itself, which it had not done for repeats. The same record then had no finding of P3.

### Mission-critical records behind full budgets

In both runs on the hosts the load outgrew the air once several nodes had to be refilled, and budgets stayed full for minutes.
An intact node's `all` mission-critical records then took up to 42 s to reach any teammate. In the one spell that was read closely,
the air carried the key records of a node that had been restored. The guess is that nodes without room take only a little more of a
run than everybody has, whatever its class, so that one full node that lags holds up all. That was not tested. The audit looks for
a share only during floods, and so caught one spell by chance.

With that backlog, a newcomer said "catching up" for some type for 150 s in the first run.

### The runs

| commit | where | result |
| --- | --- | --- |
| `ff6bf17` | one machine, 8 nodes, seed 31 | No finding, without `--deadline`. |
| `987ce3d` | one machine, 8 nodes, seed 27, at a load average of 30 to 40 | 7 of 37,761 late without a flood, and 7 of the flood's 5,490. One false crash: a wiped node was killed before it had a log. |
| `437ca7b` | nine hosts | 107,238 writes. Late: 0 of 223,919 without a flood, 1 of 95,337 poses and warnings in one (505 ms), and 32 of the flood's 30,492, half of them in a one-way partition. Nothing else. |
| `8cb96dc` | one machine, unicast at 8 Mbit/s, seed 32 | One pose of 10,248 in floods took 509 ms. Nothing else. |
| `6afc1f6` | nine hosts, and one machine twice | See [the audit's page](../docs/internals/audit.md). |

## The results of 0.4.0 in full

These are single runs of `6afc1f6` with `--deadline`, on a build of the dev profile. No record was lost, and no answer was wrong.
Two promises about time were broken:

- **A few of a flood's own records were late.** No pose or warning was.
- **Mission-critical records stood still while budgets were full.** One node's reached no teammate for 13 s, and seven of the eight
  only after 29 s, while a restored node's backlog of key records crossed. That began 5 s before a flood, and the audit reported it
  for the flood's 3 s. In another such spell, those of an intact node took 39 s to reach anybody. Their median was 0.2 s.

| | nine hosts | one machine, `--nodes 8 --seed 33` | one machine, `--unicast --rate 8000000 --seed 34` |
| --- | --- | --- | --- |
| Saved writes | 109,252 | 26,484 | 24,774 |
| Power cuts | 35 | | |
| Times that a saved write was looked for on a disk (P1) | 67,708 | 18,647 | 17,835 |
| Replicated writes looked for on peers' disks (P2) | 10,828 | 1,873 | 2,509 |
| Deliveries checked for order (P3) | 529,932 | 131,983 | 104,105 |
| Reads (P4) | 71,249 | 16,458 | 13,949 |
| Time-sensitive records checked for age (P5) | 778,033 | 177,891 | 128,182 |
| Claims granted (P7) | 1,181 | 240 | 339 |
| Violations of P1 to P5 and P7 | 0 | 0 | 0 |
| Floods in which no mission-critical record arrived | **1**, on eight nodes | 0 | 0 |
| Late without a flood (P6) | 0 of 218,238 | 0 of 41,425 | 0 of 32,574 |
| Their delay in ms: median, p99, longest | 52, 190, 351 | 47, 183, 310 | 9, 109, 214 |
| Poses and warnings late in a flood | 0 of 101,519 | 0 of 20,150 | 0 of 9,866 |
| The flood's own records late | **20** of 31,488 | **3** of 5,916 | 0 of 6,246 |
| The longest delay in a flood, in ms | 985 | 1,041 | 357 |
| The longest wait for a refusal, in ms | 144 | 152 | 114 |

The hosts' record first had three findings of P3 too, which were [the check's mistake](audit.md#a-cursor-that-goes-back).

The hosts were virtual, with two AMD EPYC cores each, `--budget 12` and `--bytes-a-second 4000`. Their speeds may differ by a
factor of two, their traffic is tunnelled, and their clocks were 85 ms apart. Eight founded the team, one joined and one was
retired. The 485 s had three power cuts of the whole team, seven partitions, one of them one-way, a pause, clock steps, a slow
disk, a full one, forged tokens, two wipes, a ruined block and all five kinds of restore. One host kept its node on a disk image,
where its five power cuts lost no unsynced write. Budgets were mostly full in the second half.

The single machine had 32 cores that other work shared, at a load average of about 9.
