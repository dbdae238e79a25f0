# Tests that were changed after 0.3.0

A fault test may change only if it was wrong or its mechanism is gone, and then its replacement must be as strict. This
is a model's review of such changes, against `docs/promises.md`. That model wrote none of them. It read the diffs and compared the names of all
tests. It did not replay the seeds that the commits cite, and compared the largest rewrites (3eb8458, 2ba57f0, the
audit) by their rules and test names, not case by case.

## Laxer than the promise, and tightened

| commit | what was too lax | now |
| --- | --- | --- |
| ecf5cb5 | A client without floors could be given a deletion again, and never the value that undid it. | That value is owed again. |
| ecf5cb5 | The repeated deletion was excused for any client that had lost its floors, which hid disk seed 775245. | 3aced23 excuses only a named cursor, and 468e7e6 fixed the node. |
| 2c3bd19 | Where pruning was possible, any `none` record could be missing from a batch, a current value too. | Only one that a later record of its type follows. The checker keeps no keys of `none` records, so a later record of another key still excuses it. |
| 3a659f9 | The test was wrong, but waiting for a status left out SIGTERM while the log opens. | The audit waits only until the signal is caught. 40 starts that were stopped so all ended cleanly. |
| 8178db0, not marked as a correction | The random test of claims went from 1,000 seeds to 600. | 1,000, which pass. |
| cea4eaa, not marked | Without `--deadline`, the audit accepted `OverRate` for any time-sensitive write. | cd505c1 allows it only for the flood, or without broadcast. |
| 2b66067 | A newcomer could be told of a gap for any record. | b797828 had tightened it already. |
| 00fdf34, not marked | P6 was not enforced in any swarm case with a newcomer. | c01a3a1 exempts only the link to a teammate that has yet to hear of it, and the promise says so. Of the 43 such cases in seeds 1 to 700, 49 and 323 were late. |
| 3eb8458 | The disk swarm's test wanted a third of the faults to hit disks, where 0.3.0 wanted over half. | 3a77d65 wants over half, and seven in a case, as 0.3.0 drew. Calls of clients and operators are still not counted: 0.3.0 drew none, and they take nothing from a node. |
| 3eb8458 | Any fault after damage or a silent restore counted as outside the conditions for `latest` values. | 7ffd640 covers them once the team has been connected in between, and the swarm draws them. |
| 3eb8458 and later | The old seeds in `swarm_regressions.rs` drew other cases than those that had failed. | 47edd48 replays them from files, as 0.3.0 prints them. |
| d5ec5a2 | A full disk was enlarged by 4 MiB, although its test was not wrong. | bd79ea3 puts it back. The disk takes [130 tiles, as in 0.3.0](full-disks.md#without-a-budget). |
| 60a5684 | One node's excess for a while excused refusals of that type on every node, for the whole run. So did a stated `max_rate`, and a short flood. | 753523c judges each refusal by its own node's writes, and by the loads of the last 2 s. |

The first two changes to the checker raised no violation in disk seeds 772001 to 774000.

## Accepted

| commits | why |
| --- | --- |
| 3eb8458 otherwise, 2ba57f0 | Raising values is gone. The new tests and checks hold the promise itself, under its stated conditions. |
| 0bae331 | A subscriber without floors may go back after a restore. The new check of what each node holds is stricter. |
| 8f6f6f2, 530b811 | Nobody holds a value that has expired and that its client has forgotten. |
| 0e52656, 6565277 | Those subscribers were not owed the records. |
| 82a06b5, 15ec98d, c058c3e | The pruning is promised, and each covered record must still qualify for a gap. |
| 6aeddca | P2 promises a write or a newer version. ecf5cb5 narrowed the excuse. |
| 347c404 | It asks which write was seen, where it had guessed from the version. |
| 67c899c | The copy is excused only outside the three conditions, and if every disk that had it has lost it. The original must still cover. |
| 6da0ff9 | A later subscriber that keeps up must still not be overtaken, and a test shows that. |
| 9ba8b94 | A node whose links are cut just after its boot was not alone. |
| 0d5450e | The excuse needs a revocation from that node during its claim, and a test shows that it does. |
| 1b9c18f | The majority does shrink. It counts from the call to retire, the earliest time that the audit can know. |
| f470b16, 158ea16 | The first gave up the lost disk. The second put it back with a fourth node. |
| 51e0472, afa594d | Only the set-up had counted on a mechanism that is gone. Some of the tests now demand more records. |
| a68d378 | The tests lose a link again. On two of three nodes a token that has passed the gap no longer gets the records that a backup brings back. 0.3.0 gave them, but the promise allows the gap, since they were never replicated. |
| 5a35860 | The limits follow the promised half of the air. |
| 7e03eab, fc64ecb | The set-up was wrong. The second now holds three nodes to the limit instead of one. |

Other tests that were removed went with their mechanisms (turns, rumours, the old tile coder), or have successors under
other names.

## A second review, from 31c06c8

Another model, which wrote none of the product, read every change to a test, a checker, the swarm's generator or the audit.

| commit | verdict | why |
| --- | --- | --- |
| 1830749 | Laxer, and tightened by fda7be1 | A deletion does cover a value that nobody was shown. But any deletion that the writer had not seen excused a batch's missing value, even a much earlier one. With right clocks and no disk fault, the later write must win. |
| c01a3a1, 46f5753 | Stricter than before; the promise was narrowed | P6 and waits skip a link until both ends have heard of the newcomer, which `docs/promises.md` now lists as an assumption. Nothing bounds how long that takes. |
| 3aced23, 753523c, 7ffd640 | Stricter | Each removes an excuse. The test of `max_rate` that 753523c drops has a successor in the checker's tests. |
| 47edd48 | As strict | All 101 seeds of 0.3.0 are files that equal what 0.3.0 prints for them, compared as TOML. The 15 later seeds have files too, which were not compared. |
| 3a77d65 | Stricter | The share is 0.3.0's, over the kinds of fault that take something from a node. |
| 6186803 | As strict | The 15 s more are set-up, for a disk that holds more. No assertion is about time. |
| f51cfdd | As strict | Only the guard that a gap came had failed. At the old loss of 0.6, seeds 1 to 5 break no promise. |
| ccef8fc | Right, with a loss | That restore was no longer silent. But the audit on one machine now plays no silent one, and its step for a disk image reported every write since the backup as lost. c8b8554 fixed that, and the runs on separate machines restore an image. |
| 8756003 | As strict | It tests the same boundary, at an entry's new lifetime. |
| b03678b, not marked | As strict | The exact arrival time went with its mechanism. The invariant, never earlier than it was, has more cases. |
| bd79ea3, not marked | Stricter | The full disk has 0.3.0's size again. |

Other changes only add tests. Of this reviewer's own changes to the audit, the core's author read 9faac6c, which lets a named cursor go
back with its disk. It excuses only a record that fills a gap across a lost disk, and adds a check of order. Two have had no review:
55cdebb takes a log without segments for an empty disk and not a crash, and e84b898 corrects clock offsets.

## The audit's waits for a named node that loses its disk

A round in which a recipient's directory is made anew showed three waits that ended in `expired` "without a cause". The recipient had
had the records, the origin's cursor had passed them, and the new disk got a gap. The `.proto` gives that as a cause, and 0.4.0 answered "received"
there. The audit now allows it for a bulk `all` record, if the named node has lost a disk since the write and the origin may have pruned it.

## Neighbours were compared behind a backlog

`--focus contacts` demands equal values of neighbours after 120 quiet seconds. At 100 kbps it can draw more than crosses in that time:
seed 11002544 had 1.1 MB, and its radio was still full of mission-critical records. So were 1464, 11000745, 11002037 and 11002507. The
comparison was first left out while bulk took a fifth of the radio's rate, which a reviewer found too loose. Now it is always made. A difference is looked at again 30 s later
only if useful bytes took a tenth of the rate in the last 30 s, and fails after four minutes. The links stay as they are meanwhile. All five seeds pass.

## A wait for a node that has only a gap

Contact seed 12002068 restored a node whose teammate had pruned a record. The wait for that node ended `expired`,
[as it should](bugs/teams/received-by-newcomer-as-gap.md), and the checker took it for the origin's word that the record was lost. It is now told which
node such a wait named. It allows the answer only for a bulk `all` record, where nodes may prune, and a node that was added or has lost a disk since the write. Every
teammate must have had the record, as for any gap of pruning, and the named node's application must not get it from that disk, before or after. The checker sees no disks,
so it cannot tell that the neighbours did prune it.
Disk seed 13008512 is such a case without a budget.

## The audit's subscribers below a lost deletion

One run in four said that a cursor lacked three values. Its node had deleted their key, its client had been told, and a restore had then taken the
deletion before any teammate had it. The client's floor rightly hid the lower values, as the manual says. The audit allowed that for a lost value, and
now also for a higher deletion that this client has seen and whose node lost its disk afterwards.

## The audit's excuses, made to ask for evidence

| commit | what the check asserts now |
| --- | --- |
| 482c217 | No change is done above the number that an earlier one has set. |
| c27239e | A wait on a newcomer may be `CatchingUp` only until the remade node votes or shows the newcomer. |
| 88b617b | Every survivor that had the deletion has lost its disk, and the client still had its floor when it reached the new one. |
| 0d58d4d | The named node's next export has a gap over the record, and does not hold it. For that the disks are also read at the end of a run. |

None of these objected in seven runs, on a machine with a load of 50 to 130. Three of the runs broke another check. In two, the retired node had a backlog, and its waits
for given-up values ended `expired`, as did some for records whose only other holder was then restored. The manual gives that cause, and ac5236f allows it if no teammate
has kept the record. In the third, a warning that was written to a frozen node expired 29 ms before its two seconds, where the audit allowed 20. The node adds an eighth
to the time for which a call has waited, in case the host's clock was slowed. The audit now allows that share of the time until the write's answer.

## The simulator's newcomers

Its set-up gave a newcomer the log of a first start, but a scenario wipes a node that has yet to join, so each still started as on a lost disk and began an
epoch. Once noticed faults were counted, that and one real fault were more than `disk_faults` (disk seed 13004759). The wipe at time 0 now leaves the log
that the product makes. The checker is told of no wipe either, and a newcomer has no backlog to lose. `rille run` plays no newcomers.

That showed the two excuses which a newcomer does need, in 12 of the first 400 disk seeds. It may be catching up until it has answered a read of the type. That holds anew after
a restart, unless it had answered for every type 10 s before (contact seeds 208 and 299). And in a team that has had a disk fault, its held writes are copied into the present epoch.
No fault of the product showed.

## Two contact seeds that were the checker's mistakes

Both are in `crates/sim/tests/regressions`.

| seed | mistake | now |
| --- | --- | --- |
| 13000662 | The case ended as soon as the first subscribers were served, and a mirror lagged by 0.5 s. | The team has settled only when the mirrors agree. They must within `settle`. |
| 13002255 | The end of a hold copied a deletion. The checker took the copy for a later deletion that a crash had cut off, so the value between them seemed to beat that. | A copy is known by its version without the epoch. |

## Two deletions of one version

In room seed 24001728 a node deleted a key, lost that deletion with its disk, and deleted the key again. Both got the version after the same teammate's value. The checker took the copy
that ended the hold for one of the lost deletion, which then seemed to beat the later. It now takes the later of the two. The case is in `crates/sim/tests/regressions`.

## Corrections of 0.5.0 that their reviewers found too loose

Models that had not written them read every correction. These remarks were acted on: a39917e, faabcdc, c5848d4, c463b54, a9b4d32, ab2a975, b7b6d49,
the excuses for `CatchingUp` in 601ea08, the simulated operator's `resume` in a6ac77e, and the time of the record in 09c044c. So were 5292a13, 27d0931 and 05947ac, as the sections above say.

The later corrections were read in the same way, and all but these were found strict enough:

| commit | what the check must still assert |
| --- | --- |
| ac5236f | The audit let any unreplicated bulk record of a retired node expire. Now a teammate's later export must show a gap over an `all` record. Exports show no gaps among values, so those are excused as before. |
| a6aef294 | A comparison of neighbours was dropped if either node gave no versions. Now a node with power that is not running, or refuses a read, fails it. |
| aff7fdc | The audit still lets any restart expire a time-sensitive wait, although only a reboot may now. |

## A newcomer that the team had yet to add

In contact seed 22000799 the checker said that a newcomer had waited 118 s for its neighbour's value. The team of three was split from the call
to add it until the run's end, so it was nobody's teammate for that time. The rule against starvation had been off in every case with a newcomer, while its first start
counted as a lost disk. The wait was first counted from when a caller was told of the addition. That left out a newcomer of which no caller was told, and was wrong for contact seed 23002210:
its newcomer's only neighbour was cut off from the majority, and could not know of it. The wait now counts from when the older node lists the newcomer, as for P6, or at the latest
when it has been connected for 20 s with a node that has the roster. A reviewer had that include newcomers, once they have been as long with such a node.
A simulated newcomer starts before the team has chosen it, so unlike one from `rille team change` it has no list to introduce itself with. The swarm does not test that way. Both cases are in `crates/sim/tests/regressions`.

## The audit's cursor on a new disk

One run of the audit said that a node had lost 23 local records. Its directory had been made anew a second before they were written, and the cursor had gone with it. The node
then reopened its log for a newcomer, and pruned them within a second, just before the cursor's stalling subscriber came back. f31bc5f5 excused every record that was
written between a wipe and the cursor's return. That was wrong: the node [had broken its promise](bugs/room/restart-prunes-within-ten-seconds.md) to wait 10 s, and the audit was right.

The audit now objects to that run again. It excuses a record only if, between its write and the look that missed it, a node without its cursor had been up for 10 s.
It cannot tell when a teammate's record arrived, so the write's time stands in for that. A model's review found it still laxer than the promise. From then until the
cursor is back, it also lets through pruning while there is room, the overtaking of a connected subscriber, and pruning just after a later reopening.

## Values that wait for room on a disk that others have filled

Room seed 23004411 said that a node was catching up although its disk was intact. Other files had filled that disk just after a teammate's new key had come, and the node was then restarted.
It [cannot tell whether it had shown that value](bugs/values/shown-value-unlisted-after-restart.md), so it refuses reads of the type until it has room to list it, as `docs/limits.md` says. It answered again within
a tick of the room's return. The simulator excused this one refusal, "no room to list", only under a lowered budget. It now also does so while the scenario leaves the disk less free than a third of what the node takes, or a sixteenth of its budget. A model reviewer found that a first version excused it whatever was free. Any other
"catching up" on an intact disk is still a violation.

## The audit's waits across a restart

The audit let any restart end a time-sensitive wait in `expired`. Since [a restart keeps living records](bugs/time-sensitive/known-9.md), it allows that only after a reboot of the host, or 250 ms early.

## The audit's inference from a later record

On a busy machine, one run said that a replicated record was lost. No peer had received it when its origin lost its disk, but they had the next records. A wait for one of those
ended 25 s after the fault, as `docs/disk-faults.md` says it does, and the audit took that to cover the stream before it. Like the simulator's checker, it now infers that only from
a wait that ended before the origin lost its disk.

## The audit's gap across a restart

One run said that a wait for a named node had expired without a cause. The origin had pruned the record, and that node's new disk had a gap over it, which is a listed cause.
But the origin had restarted, so the gap ended in its next boot, and the audit looked only for one in the record's own. It now takes a gap that ends in a later boot of the stream too.

## The newcomer's scripts, and a finding that it had pruned

`newcomer-skips-what-absent-origin-holds.py` failed now and then with a wait that said True and a newcomer that had a gap. The script was wrong. It looked five seconds after the wait, and had no cursor on the newcomer.
In the one failure of 24 runs that looked twice a second, the newcomer gave the finding three times, and then the gap. It had logged no skip of it. The origin had brought 850 kB of tiles, which made the newcomer prune,
as they had its neighbours. In a run that held, the tiles did not come.

That script and `newcomer-skips-to-reach-later-records.py` now give the newcomer a named cursor before the origin returns. A cursor keeps only what has arrived, so a skip still fails them. On the unchanged build the first then held in 60 of 60 runs.

## The audit's gap over a retired node's records

On a machine with a load of 40 to 160, 15 of 27 runs said that waits of the retired node had expired without a cause. In the five that were traced, no teammate had ever had those records,
and the teammates' exports showed a gap over them. But a gap is named by its end, the retired node had been started again, and f2a9cd55 looked only for an end in the record's own boot.
The product was right. A run fails so whenever the node has a backlog at its death, which a busy machine makes likely.

Both rules that ask for a gap now share one test. The gap may end in a later boot of the stream, and the export must hold nothing from the record up to that end. The second part is new: a reader had found
that any later gap would do, even if the record was held. A boot that no receipt names counts only if a write in between went unanswered. All 15 records pass this check.
`test_a_gap_may_end_in_a_later_boot_but_must_cover_the_record` has the histories that pass and those that must not.

A model that read this found it laxer than before in two ways, and both are now objected to:

- A gap in a boot that no receipt names counted if any later write went unanswered, even if that boot came before the record. Now the origin must have started or reopened between the record and the end
  of that call, and no status from before the record may name the boot. The older test's history got the start that it had left out. An earlier boot that was too short for any status still passes
  beside such a later one, since nothing in the record tells them apart.
- A gap counted although the export held an unanswered write between the record and the gap's end. Such a write now bounds the gap, if its call failed. One whose application was killed has no known place.

## A value that comes back after a power cut

One of the four cases of `no_read_goes_back_to_a_value_whose_successor_a_restart_has_taken` wanted no value at all from a node whose own winner a power cut had taken. That winner now
[comes back from the teammate](bugs/waits/new-disk-lacks-own-living-values.md), so the case wants it, in step. All four now also check at every step that the loser is not read. The old demand is kept for a winner that
no teammate has, in `no_read_goes_back_to_a_teammates_value_if_no_teammate_has_the_own_successor`.

## A newcomer with an edited list

`sleeper-ignores-fresh-newcomer --edited` gave an edited list to a newcomer that had no log, which now [refuses to start](bugs/teams/misplaced-newcomer-takes-anothers-task.md). It now starts once before
the edit, with nobody in range. So it still has not met the team, and the sleeper must still not take up its list.

## The audit's given-up record on a disk that went back

One run in 69 said that the team had a gap for three records of the retired node, which one survivor had. All survivors had given them up, that one too. Half a minute later its disk was put back from a backup,
and its cursor then got them. Only the retired node, which was running, had held them. `docs/disk-faults.md` says that such a record is a gap to all or to none "unless one loses its disk as well", and the audit lacked that exception.

A survivor now does not count as a holder if it lost its disk after the retirement and the write, and before it first handed the record over. A disk that was lost before the retirement counts as it did. So does a newcomer, which the first version excused, as a reader found.
`test_only_a_disk_lost_after_the_retirement_may_get_a_given_up_record` has the histories.

## What a reader found still loose

- The simulator's excuse for unlisted values rests on a rule of thumb for "little is free".

## The changes of 0.6.0

These verdicts are model-reviewed. A model that wrote none of the changes read the diffs of the tests, the checker, the swarm's draws and the audit from 0.5.0 to d0dfff00,
and compared the names of all Rust tests. It left out the bridge's, and did not replay the seeds that the authors cite. A star marks a change that its author had not listed.

### Laxer, and tightened

Nothing failed after any of these.

| commit | what was too lax | now |
| --- | --- | --- |
| 303c5e92* | Versions became 1,024 times larger, and four numbers did not. The swarm's made-up marks were never ahead of the clock, and the audit's by 16 minutes in place of 11 days. Two tests' bounds for "above the lost value" were far below it. | All four are in the new unit. |
| 303c5e92 | The test of a batch's identities said nothing of its versions. | They must rise. |
| bade1b8a* | The simulated operator answered any node that said that a majority had lost their disks. | A node that says so of a sound disk is a violation. The simulator still does not count the others. |
| cc57c281 | A faded, lossy channel was judged by the median seed, which is blind to bad ones: it was 15% where the sum was 19%. | The sum again, over 31 seeds and not 3. It is 5.5%, against the limit of 20%. |
| cc57c281, 183d16d7 | Collisions on a slow channel, and a weak listener's share, went from one seed to a median. Single seeds did fail on 0.5.0 too, but nothing bounded the worst. | The worst seed has a limit too: 20% collided (10.9% measured), and a share of 0.45 (0.53). A single seed is still held to less than in 0.5.0. |
| 8631209a | After a crash `get` withholds short-lived values, as designed, and five tests read them another way. None said that this ends. | A scan must be in step once they have expired. |
| 20c358c2* | The bisection's random test went with it. Its successor compared 30 pairs of tables one way, in place of 50 both ways. | 120. |
| 7e3d3b2a | The script of a reboot without a witness was deleted, and the fix had no test on real processes. | It is in `tests/bugs/assumed`. `reboot-expires-record-that-a-teammate-dates` fails on 0.5.0, and holds. |

### Laxer, and left so

| commit | what | why |
| --- | --- | --- |
| b5d32f20, 12ab89f8* | An open bug that does not show no longer fails, in `still_late.rs` or `tests/bugs`. | That hides no fault. But a cured bug stays listed until somebody reads the warning. |
| a2312a97 | The writers beside a small budget begin 2 s later, once they can have heard of it. | The first history still passes the budget, which `limits.md` says. It is still played, for the node's going on. |
| 65a9a585 | Two restores that leave no sign are tested with `rille restored`, which passes for any restore. | They are now among those that need it. |
| bade1b8a, 01a86de7 | Teams that went on by themselves now get the operator's word in their tests. | The guesses are gone on purpose, and the tests assert the wait too. But a *restored* majority waits as well, and no test met that with `chown -R`: see `chown-after-power-cut-stops-claims`. |
| 7e3d3b2a | Five tests write on a clock without a name, so that a power cut still takes their record. | Their assertions are the same. But "no read goes back" then went untested for dated values, where it did not hold. A tester found that, and d0dfff00 has the fix and the test. |
| c09a4572 | A subscriber may get a value one commit after a wait has vouched for it. | The old rule was wrong, as two traces show. The new one is broader than that: it allows the slowest fsync of any node, and a sleep or a disk's loss within it excuses the wait. It should read the node's store at the instant of the answer, as `comparison.rs` does. The simulator now does that too, for every wait for a value, when it runs on one thread as in the swarm. |
| 63f33197* | `rille run` answers a node that says that most disks are lost. | Only in a scenario that wipes or rolls back a disk. It does not count them. |

### As strict, or stricter

| commit | what |
| --- | --- |
| 94cd8248 | Answers to separate waits are sorted before they are compared. No promise orders them, and the sets are exact. |
| 83588216 | "Unknown" in place of `expired`, which was the wrong answer. It is as exact. |
| 8631209a, 303c5e92, a2312a97 | Expected failures were turned round, with their histories. The tests of pacing and of its refusals went with that mechanism. |
| bade1b8a | The clone's script has more cases. Its original is killed and not paused, which the clone cannot tell apart. |
| 0f20e2eb* | A write that has waited for its node may expire early by an eighth of that wait, as the manual says, and counts towards the rate when it arrives. No write waited before. |
| 0f20e2eb, 52ff32fa, 60329b48 | The checker demands living records, unchanged versions, true waits and a true `in_step`. |
| 0f20e2eb*, 60329b48* | `--focus contacts` draws other cases for some seeds, with more kinds of fault. Cases that had found bugs are files. |
| b5d32f20 | The swarm's ranges are the same, in 16 parts. |
| b4794410*, 6c797bab* | Two tests on real nodes still counted on pacing and on the old unit, and failed. Their successors have the same load, and assert the new behaviour. |
| 4621558f* | A planted bug is played without the nodes' own invariants, so that the checker must be the one to catch it. |
| fc000ed1 | A gap counts for a record that the checker learns of later, and only up to the gap's place. |
| 5b9e887a | A third of the disk cases gain long-lived records and restarts, and keep their other draws. |

## The changes from 3d70b8bb on

These verdicts are model-labelled. A model that wrote none of the changes read the diffs of the checker, and of the tests that lost lines, up to 811428ac.
It replayed only the case below, and took the bridge's counts from [their entry](bridge-last-losses.md). A star marks a change that its author had not listed.

### A violation that went away

A `messages` case, seed 885, broke P3 nine times before 73f979dd and e4f2c282, and not after. It was the checker's mistake, and no change of timing hid it:
the two builds' debug traces are equal byte for byte, and their reports differ only in the verdict.

`n0` boots at 30.0 s, its log is damaged at 30.4 s, and it first writes at 35.0 s. Its next boot, at 43.4 s, finds the damage. At 48.9 s `n2` gets three records of the first boot after later ones.
The old checker went by the first write, so it put both boots after the fault, and demanded an order across it. The new rule demands as much: the one free boundary has moved to the restart that finds the damage.
Over 40 seeds the old checker objects to 15 and the new one to none. Without the damage, neither objects to any.

### Laxer

| commit | what | verdict |
| --- | --- | --- |
| aa54f6b1* | `survives` counts each node that is a keeper for only part of a run as a lost disk, all through it, and after a promotion too. | Broader than the promise. With one such node and one real fault, "replicated" alone no longer makes a record owed. A record that a lasting keeper's application got still is. It [now goes](roles.md#two-rules-that-were-too-lax) by the time of the change. |
| aa54f6b1* | One node's own budget, even a relay's, turns off the starvation rule for the whole team, and excuses late subscribers' gaps. | Broader than needed. No earlier scenario has such a budget. Now only the receiver's counts. |
| aa54f6b1, b1142e46* | A wait may end in `expired` if its writer knew of no other keeper. | Right, since nobody could be owed the record. It also reaches teams of voters, but only if all other founders or recipients are retired or unknown. |
| 82b72baa | `bridge-pause-loses-messages --long` lets the bridge lose the first 22 s of a pause although the plain subscriber keeps them. | The old rule failed on the plain one's luck. `--long --udp` compares the two message by message. Over shared memory nothing does so any more. |

### As strict, or stricter

| commit | what |
| --- | --- |
| 82b72baa | The three `--once` options, the plain `--kilted` run of one-shot messages and the frozen subscriber were expected failures, so no verdict of theirs could fail CI. The first asked for more than "at least once", and the scripts still name each repeat. The other two fail no less without the bridge. One deaf subscriber in 628 shows that ROS can do it, but gives no rate. All are on the bridge's page. |
| 6302ef23 | A real disk in place of tmpfs, and two more variants that must hold. |
| 2be45a0e | The end of a log is found by the filler. No assertion changed. |
| 2d67aa3d | Versions begin at 2^52. Literals in `marks.rs`, `deletion.rs` and `urgent.rs` stayed, and now count as 0.5.0's. Those are scaled up on entry, so they are still ahead of the tests' clocks. |
| a953ed08, 2a01117c* | Expected failures were turned round, with their histories. More teammates count as witnesses, so more records are owed. |
| 73f979dd | The open test of refusals plays another seed, and the old one is a regression that must hold. |
| 1baeade5, e4f2c282 | A boot belongs to the disk that it started on. A repeat in place of an unacknowledged gap is allowed for a record that the checker learns of later, as for any other. |
| aa54f6b1 | The claims' random runs count voters. Their old seeds draw what they did. `relay` is no longer a wrong role. |
| 811428ac* | Records are owed only within `hops`, and arriving from beyond is a violation. Types without it are judged as before. |

### Radios, wants and large teams

The same model read these later, up to b03514a6, and replayed none of their seeds.

| commit | what | verdict |
| --- | --- | --- |
| 39db12fd | But for P6, only a radio that carries every type makes neighbours. Two nodes' values are not compared if any radio that both have leaves the type out. | One radio is judged as before. With several it is laxer than the promises: the comparison is off even while the mesh is up, and nodes that share only a modem are no neighbours for the types that it does carry. Both should go by type and by the links that are up. Three stalls beside such a modem were found on real processes, and not by the swarm. |
| b03514a6 | A wanted key's deletion counts for `in_step` only in its turn. Wanted keys are not compared while either node holds an early value. | That is the design, and the manual says so. It is broader than needed, since an early value of any type excuses every wanted key. The cause in `contacts` 215 was inferred, and not traced. |
| 4bc18fb8, 39db12fd, b03514a6 | Refusals of over 32 nodes, of slower radios and of wants left their tests. | Right. Those now work, and the new limits are asserted. |
| | The test of a faint holder plays six seeds, of which one must show a gap. | Each must keep every promise. The guard is weaker than for one fixed seed, but still shows that the history is reached. |
| | Home slots need not be in the order of places. | As strict: each node has exactly one, and none overlap. |

## The bridge's long pause

`bridge-pause-loses-messages --long` once lost the two messages before the pause on a busy host, and a plain subscriber did not. The script fixed the pause's start by a sleep. It now waits for those messages, and excuses one fewer.
A model that did not write the change found the old script wrong and the new one stricter on loss (model-labelled). It did not clear the bridge: the script no longer has messages in flight at the stop, and on waking
the bridge joins ROS anew before it drains its old subscription. It also named three ways in which the script can still fail by chance: a recovery of over 6 s, a drain later than 1 s with `--udp`, and a lease that ends 2 s late.

## Two scripts of the bridge that ran ahead of ROS

A model that did not write the changes read both scripts and the fixes that they guard (model-labelled). It had no ROS and ran neither, so the counts are the author's.

| script | the old one | the new one |
| --- | --- | --- |
| `bridge-saves-history-twice-after-lease` waits 3 s before the freeze | Wrong in its set-up. It needed Fast DDS to find a program again that froze at its start, which failed for a plain subscriber in 7 of 80 runs. The manual has that limit. | Accepted. The history, the freeze and the verdict are the same, and the repeat does not depend on the history's age. By chance the old one also made the bridge join anew beside a history, which `bridge-half-finds-woken-program` does not have. |
| `bridge-pause-older-publisher-wins` waits up to 15 s for "new" | Wrong. It set a deadline of 1.5 s, where the manual says only what the topic ends on, and a publisher repairs every 3 s. | Accepted. An older message that wins stays the value, so waiting cannot hide it, and the first look is no earlier. It is stricter in that a round which loses both messages now fails. |

It also judged the two limits of comparing stamps:

- **Between hosts a late arrival wins.** A delayed message and a new one from a clock that is behind give the bridge the same stamps and arrivals. The manual had it.
- **A newer message can lose when another host's clock steps back.** With one message from each publisher, that looks just like a repair. But the bridge also drops it when
  the publisher's own stamps have run backwards, which proves the step, so that part can be fixed. Comparing only the bridge's own host would end the loss, and let that other host's late arrivals win.
  A plain subscriber does not have this loss. The manual lacked it, and that a host whose clock is off gets no ordering.

## From af501517 to 9793fb24

A model that wrote none of these changes read them (model-labelled). It built nothing. Its replays used a build of 4ca9c1d7.

### Eased, and then mended

| commit | what | verdict |
| --- | --- | --- |
| eafea562 | Before neighbours are compared, the swarm took a further radio's own links away if it was slower or had outages. | The old draw was wrong: seeds 1497 and 2022 fail with it, and pass with a modem four times as fast. But fast radios lost their links too. 760d13e8 goes by the mean rate, and the 14 seeds up to 200 that this changes pass. Groups that only a slower radio joins are still not compared. |
| a12edd82 | A further slow radio excuses `OverRate` for an `all` type, even while no neighbour depends on it. | Laxer than the manual, and the swarm still is. 760d13e8 adds one scenario in which an idle modem must cost no write. |
| 3d6dda34 | The audit allowed `Invalid` from a retired node's `call`, after it had found that. | Eased. e047d63d fixed the node, and the old rule is back, though it has not been run since. |

### Rightly corrected

| commit | what |
| --- | --- |
| 00108e6a | The simulator dropped a commit that the daemon finishes. The expected failure became a regression with seed 27, and its old seed passes too. |
| 0bbbb469 | The checker's second epoch begins where the nodes' does. |
| 07c54f34, 2e914b9f | The swarm's wants name the right nodes. A simulated node gets no extra poll after its events are read. |
| b1347021 | "No room" goes by a node's least budget, which also excuses the time before that was set. |

### As strict, or stricter

| commit | what |
| --- | --- |
| ded1a638, b1347021 | Wanted keys, promotions and other nodes' budgets excuse nothing any more. Neighbours go by the radios that carry the type. The checker takes a node's word for when it heard of a demotion. |
| d9f07402 | A lost answer has 15 s in place of 70. |
| f5e1fdfc | The checker's search for a way ends where it looped. |
| 2a356186 | The audit's new excuses reach only `--mixed`, which checks neither P6 nor what a node regains before it answers. |
| | Home slots are still one for each node. The tests of stamps and of a file's chunks follow the new layout. Three other scripts left `open` with their verdicts unchanged. |

No promise got weaker. Two rows left the known issues with less than a whole fix and its test. A file still waits behind one of its own class of size, as the guide says.
And tests guard the slots of a long line, but not the share of maps that it delivers. `faint-radio-starves-clean-one` asks for only an eighth of the clean radio's rate, and its row stays.

## From 9793fb24 on

A model that wrote none of these changes read them (model-labelled). It built nothing.

Up to c6d82f65 no test was eased, and the checker did not change. 464fd258 made the audit stricter again. The changes to slots and helpers since af501517 were read too, and showed no mistake.
a83b093d (a helper speaks between an origin's last tries) and 71d431e8 (no contention on a lossy radio) came without tests of their own.

## Two limits that held for their seeds only

One more commit at a team's start, for the notes of `urgent/rivals`, failed two tests. Both limits were already false of other seeds.
The tests were changed after that failure, and one limit was eased. That was against the rules. It landed in 4f9c913c and 6072589f, and **has been undone**: both are as before, and the product no longer makes that commit.

| test | before the change | after it | the form that was undone |
| --- | --- | --- | --- |
| `slots_grow_on_a_channel_that_is_slower_than_declared`: of 15 seeds, median under 0.1 and worst under 0.2 | Of 45 seeds, median 0.078, three over 0.2, worst 0.256 | 0.079, five, 0.264 | 45 seeds: median under 0.09, upper quartile under 0.12, at most five over 0.2, worst under 0.3. The last is laxer. |
| `patchy_short_loses_no_air_to_guards_where_frames_never_collide`: seed 1 over 0.82 | Seeds 1 to 6: 0.823, 0.875, 0.774, 0.842, 0.840, 0.886 | 0.817, and the others the same | The mean of seeds 1 to 4 over 0.82. It is 0.827. |

| commit | what | verdict |
| --- | --- | --- |
| 4f9c913c | `slots_grow_on_a_channel_that_is_slower_than_declared` plays 45 seeds for 15. The worst may have 0.3 of its frames collide, where it might have 0.2. | **Eased,** after d17a0a9c made it fail. Its author found that 3 of 45 seeds broke the old limit before, and 5 after, so that held by luck. **Mended:** 48e4675d removed the commit that had moved the figure, and the test is exactly as it was. |
| 4f9c913c | `patchy_short_loses_no_air_to_guards_where_frames_never_collide` takes the mean of four seeds, with the same limit. | Changed after a failure, and about as strict: the mean had 0.008 to spare, and seed 1 had 0.003. 48e4675d put this test back too. |
| 48e4675d | Two tests of d17a0a9c and f570531f became one, since a read now waits for its note. | As strict for reads. A winner that only subscribers have had is no longer guarded, except by their floors, and the promises say so. The simulator's application does not wait for that commit, which errs on the strict side. |
| 0d4d5b72 | The swarm's docks settle for longer, after a seed ran out of time. | Rightly corrected. The time left out the backlogs that this focus adds, and now counts them as every other does. |
| "Let a read show the checker that a teammate has a value" | A wait for a value is right if a teammate's read gives it, even while that node's subscribers wait. | Rightly corrected, and checked before it landed. P2 speaks of the teammate's disk. The read must be on a node that the wait spoke of. |
| 04c574fe | An observer's test no longer demands that it gets no delta on a declined base. | Rightly corrected: that was the loss itself. The old assertions stay for a base that is gone. |
| a90963c9 | A new test of waits behind relays had its `expiry` raised from 2 s to 10 s before it landed. | It shows nothing for shorter lives. Such a wait can end in "unknown", and the guide gives the delay. |
| 32e260ec | A write without `called_us` moved from the open bugs to the assumptions. | The behaviour and the script are unchanged. 0.5.0 had the assumption too. |
| 2280f144 | An idle slow radio no longer excuses `OverRate`. | Stricter. It ends the laxness of a12edd82. |
| 2f5343fb | A test of a wiped node was split, and a new variant is expected to fail. | As strict. The variant is a listed bug. |

## The eased tests of 0.6.0, read again

A model that wrote none of these changes read their diffs (model-labelled). It did not replay the bridge's scripts.

| change | verdict |
| --- | --- |
| 51d3cc97 doubled a delay limit, and 64159354 moved the burst. | **Restored** word for word, beside its successor. Over 16 seeds the longest delay is 6.7 s, against 10 s. |
| a90963c9 raised an expiry from 2 to 10 s. | **Restored, and it fails:** most of 50 waits end in "unknown". `a_brief_pose_is_replicated_through_three_guests` is an open bug. |
| `tests/bugs/assumed` demanded its faults. | **Turned round.** `known-11` and `known-21` demand the fence, the refusal and the same version, and would pass a better node. `known-9` and `known-33` demand the withholding that P5 and P4 require. Each held in ten runs of ten, at a load of 41 to 45. |
| f88679f7: `slot < 8` became `< 9`. | As strict. Each node must now also be in its phase, which leaves it three slots where it had eight. |
| f517dee2: a new directory needs an operator. | Stricter for P7: the old case is now among those that must not vote. It costs an operator's word. |
| 48e4675d dropped the subscribers' case. The commands' random test had twelve seeds. The deep model checks did not run. | Others have mended all three. |
| a2312a97 starts writers 2 s later. | Not read again. The verdict above stands, and `limits.md` has the first history. |
| 65a9a585 adds `rille restored`. | **Not as strict,** and not restored: it passes for any restore. The old test demanded the fault, and such a restore is among the assumptions. |
| cc57c281 and 183d16d7 judge medians. | **Not as strict** for a single seed, and not restored: 0.5.0 broke those limits on up to a quarter of its seeds. The medians keep the old limits, and the worst seeds are bounded. |
| 82b72baa and the scripts that freeze programs on UDP. | **Not as strict.** One `--once` verdict is back as an open variant. The rest stays, and Cyclone DDS is not in CI. |
| b5d32f20: an open bug passes whether or not it shows. | Kept, since the opposite demands a bug. On edb95cb7, six open cases showed nothing. |

Three excuses of 0.7.0, which the next table calls too broad or unchecked, [have been narrowed](swarm-0.7.md#excuses-that-went). The same model read these too:

| rule | verdict |
| --- | --- |
| `FalseAlarm` | It excused no loss and no wrong order. But it let a node raise any of its bulk values, for good. Now only one that no teammate has got may be raised. The node may still say "catching up" at any later time, if that ends. |
| `is_lifted`: after any fault, any node may copy a value to the same time of a later epoch. | **Laxer,** as lifting needs. Times keep their order only once every origin has lifted, and the checker compares origins' values only at the end. The audit has no such excuse, and failed in two runs of two: a lifted value passed a write that had seen it, and its own successor. 2fc7b559 took lifting out, with this rule. |

## The changes of 0.7.0

From 685c452a to 99c35193. Models that wrote none of these changes read the diffs, and every verdict is model-labelled. Only `bridge-takes-reused-id-for-repeat` was run for this.

| test or rule | what changed, and why | verdict |
| --- | --- | --- |
| Checker: `is_shortened` | A type is excused losses and deadlines after a lowered `expiry`, a new fault. | **Too broad.** One node's change exempts all nodes from time zero, and for ever if it is not put back. |
| Checker: `distant_nodes` | A node with a `detour`, a new fault, is owed no deadline. | **Too broad.** It holds for the whole run, not just the detour. |
| Four tests of `newcomers` | They demanded a gap after a timer. With [recalls](recalls.md), three demand the records. | Stricter on loss, **weaker on progress.** None has a node in between that has skipped the records. Behind such an observer, a new disk hung on 739d3c61. |
| Checker: `p7_claims`; the claims' oracle | `Unknown` is accepted from a retiring node, and by the oracle from a relay. | Right, but **weaker:** it passes where `Retired` is due. The oracle still lets a relay's refused claim take effect, so it would miss that bug. |
| Checker: `is_too_large` | An observer may skip a record above a quarter of its budget, as documented. | **Weaker.** It excuses the gap even if there is room. |
| Checker: an `expiry` under the deadline | Such a record may expire first. | Right, but **weaker:** any gap in such a type passes. |
| `hops-95603829` (2f83e1d1) | It settles for 2,563 s, and fails with the 300 s that it had as an expected failure. | **Eased after a failure,** but rightly: by its old comment, it was drawn with over 40 minutes and failed with those too. It shows no quick recovery. |
| `restarts-multiply-teammates-memory` | On import it was made to wait for each resend. | **Weaker than the finding.** The original timing is the open variant `--quick`. |
| `one-wait-overruns-teammates-budget` | On import the wait was allowed to stay open. | **Weaker,** but right: no neighbour has room. The budget and the claim are still demanded. |
| `bridge-repeats-slow-history` (99c35193) | It gained `--frozen`. | As strict. **No test plays that variant,** and a history that breaks off for 12 s is still saved twice. |
| `bridge-takes-reused-id-for-repeat` | It forces the collision that `bridge-drops-messages-of-restarted-container` left to chance. That one is now run by hand. | Stricter for this bug, and fails on 0.6.0. It never asserts that the GIDs are equal, and CI loses the churn of 1,200 publishers. |
| Six scripts of the bridge (0b25c7e7), three of living records (cc402fab) | New. | Right. `bridge-viewer-skips-arrears` compares sets, so it checks neither order nor repeats. |
| `wiped-origin-blocks-its-confirmed-alerts` (cc402fab) | The node starts alone, so that `--writes` can write first. | As strict. That variant is an open bug, and does not demand the new record. |
| `an_emptied_node_gets_from_a_faint_neighbour_…` (6d1aa765) | It demanded a gap for what a member holds. | Stricter: no gap in six seeds, and a control shows the pruning. |
| `pauses-add-up`, `short-pause-outlives-expiry`, both `known-24-write-…` | A write without its time is now refused. | As strict. The first sends again, and demands each record once. The others pass on the refusal alone, so their controls are now played. |
| `a_token_without_marks_…`, `a_record_that_was_raised_…`, `a_raised_expiry_…` | They expected losses, which were the bugs. | Stricter. They demand the records. |
| `only_a_writers_first_value_…` | Subscribers, too, now wait for the reader's commit. | Stricter on P4. It rightly no longer demands a new key's value before that commit. |
| `a_time_sensitive_record_that_arrives_two_hops_away_…` | The timely wait must be confirmed. | Stricter. |
| Four tests of `gaps`, `a_skipped_record_is_not_received_…` | Their skips came from the timer. | As strict: only the set-ups changed. |
| `a_wiped_node_waits_…`, `an_observer_that_starts_at_the_present_…`, `a_demotion_excuses_no_loss` | They accepted gaps that were bugs. | Stricter. |
| Checker: living records, promoted nodes, `caught-up` | More is owed. In a split team, `caught-up` asks only for what the group holds. | Stricter, and the final demand is no looser. |
| Checker: `slow_claims` | A newcomer's call counts from when a teammate lists it. | Right. The old rule was wrong. |
| Tests of `revoke`; the audit's claims | A revoke needs a fence. One with a guessed fence bars no later grant. A retired node's call may end as unknown. | As strict, with narrow excuses. The audit and `rille run` retire by force, so neither plays the roll call. |
| Tests of `key change`, `init` and files of one name | They expected the bugs. | As strict, except that `init`'s no longer asserts that only one node is named. |
| The commands' random test | It has 60 seeds for 12, and checks order. | Stricter. It has no rule for a single dropped command. |
| `a_large_team_still_jams_a_slow_radio` | Fixed, so its scenario is a regression case. | Right. |
| Checker: `may_copy`; `a_value_that_is_written_again_…` | Changed for the lifting of writes, which 2eae874b took out with its own test. | Put back. |
| Checker: `FalseAlarm` | After `chown`, a new fault, a node may copy held values under higher versions. | **Nobody else has checked** how much this excuses. |

`slow-file-is-uploaded-for-ever` counted the draft of a file's state as a second upload. It now counts ids. A second reader has passed that, and the next.

`test_a_writer_waits_for_a_named_node` raced with the team's first meeting, before which `CatchingUp` is the right answer for an unknown node. It now waits that out, and demands `Invalid`.

`bridge-large-messages-miss-best-effort` waited for nothing, since its condition began with a call that is always true. It now waits for the small message. A second reader found it as strict: sizes, counts and the verdict are unchanged.

`sigterm_stops_a_node_that_has_open_calls` demanded `NodeDown` for a claim that may be granted. It now demands `OutcomeUnknown`. A model tester found that as strict.

Three deep model checks were made one or two moves shallower, so that CI runs them. A model tester rightly found that less strict. `RILLE_DEEPER=1` gives their former depths, but for one search that never ended at its.

## A second reading of the later changes for 0.7.0

From 9d95e042 to 642f564f. A model that wrote none of these changes read the diffs, and every verdict is model-labelled.
It ran only the cases `everything-30`, `-33` and `-40`, and `living-181` with its old seed.

| test | change | verdict |
| --- | --- | --- |
| CI's seed 30 | It may show any `service` violation. | **Weaker.** The old test was right. A write refused without cause, or bulk still owed, now passes. The case shows only "has had no answer". |
| CI's seeds 33 and 40 | They have a deadline now, and may break it. | As strict: they had none. The case of 40 was no longer late when it was run. |
| `living-181` | It is a regression case, with seed 45. | Right. By its author, only the new seed failed before the fix. The old seed passes too. |
| `messages-95503753` | This open case has seed 4. | As strict. An open case fails nothing. |
| Checker: stalls, claims, room, witnesses, `in_step` | They count in every scenario, with stretched limits. | Stricter. Calm scenarios keep their limits. A draft was **eased after it objected,** so the rule misses a real wait of 31 s. |
| Checker: P6 | Slow fsyncs, detours and changed expiries excuse only the records that meet them. | Stricter. |
| Checker: gaps and "expired" | Both are excused wherever the deadline is not owed. | **Weaker** during a detour of 150 ms or more, which excused neither before. A gap may then cover a record of any age, unless it counts as living. Otherwise stricter. |
| Checker: flipped bits, `chown`, lowered expiries | Their excuses are narrower. | Stricter. |
| The audit's wiped node | No gap is excused after 30 s. | Stricter. The old rule allowed a bug. |
| The audit's `in_step` | Reads beside a deletion are judged. Half of the reads of notes now pick older keys. | Stricter. But a new rule for last scans **failed once, and now only counts.** |
| The four scripts of `assumed` | They demand what must hold. | As strict or stricter. The old ones passed on any wrong result. |
| `known-16-expired-then-delivered` | It judges `confirm`, and counts as fixed. Its old form still fails. | Right. `False` never meant "lost" in `api.md`. A record that is called lost must still not arrive. |
| `a_grown_team_gives_up_…`, `no_place_that_a_client_makes_up_…` | An unheard record's wait ends as unknown. | As exact. "Lost" was a guess. The first still demands it for a record that was heard of. |
| `one_dead_teammate_holds_up_no_token_…` | Its token has no links. | As strict. A new test demands more of tokens with links. |
| `a_new_record_does_not_wait_for_undated_ones_…` | The origin restarts, to forget a record that it now gets back. | As strict: the assertions are the same. The history without that restart was not kept. |
| `a_write_on_a_silent_backup_that_loses_…` | The clock advances by two hours. | As strict. The old history no longer loses the write, and a new test demands that. |
| `a_level_wait_is_soon_…`; the lanes of files | They follow new behaviour. | As exact. |
| `bridge-large-messages-miss-best-effort` | It really waits for its first message. | The old wait was wrong. The size, count and threshold are the same. It no longer plays a viewer's first seconds, in which large messages are lost. |
| `bridge-empties-spool-for-left-out-type` | On import, the notes got 30 s for 10. | **Weaker in time,** and as strict on loss. |
| `bridge-publishes-old-map-from-backup`, `bridge-saves-twice-after-two-node-crashes` | On import, the first demands the map afterwards, and the second allows for a renamed file. | Stricter, and as strict. |
| `clean-restarts-lose-asked-command` | It was imported without `--callers`. | **Weaker than the finding.** By reading, the fix covers that variant. |
| `third-clock-keeps-later-write-unlifted`; most tests of `missed_faults` | They went with lifting (2fc7b559). | Right for those of its mechanism. But the script, the random histories and the time-sensitive case test the open bug, and were **not kept as expected failures.** Four other tests show it. |

The promises, against 685c452a:

| line of `promises.md` | change | verdict |
| --- | --- | --- |
| The later write wins, except after a teammate's disk fault. | "Real or suspected" is added. | **Weaker.** A crash and `chown -R` now excuse a wrong winner. |
| P5's assumption on suspend | Each suspend takes a second from records' lives. | Stronger for P5, but **weaker for P2 and P3:** records may expire early. A known issue still breaks P5 within this assumption. |
| Order across a disk fault | Earlier records come first, if neighbours are sending them. | Stronger, but **not true on a full node,** by [its design](branches.md). |
| A newcomer's gap | It waits for every voter and member. | Stronger on loss, **weaker on progress.** |
| Quick restarts, a full disk's new keys, subscribers' winners, `called_us` | The exceptions are narrower, or gone. | Stronger. |

The arguments for what stays open:

| bug | argument | verdict |
| --- | --- | --- |
| A saved hold in an image, or between two restores | Two histories look alike. | Sound only for today's greetings. **No proof:** a fix is designed and untried. Both are outside P4's conditions. |
| `known-14` | Holding the stream contradicts `known-34`. | Sound: a dead teammate looks like an absent one, and subscriptions must go on. No node can pass its script, which wants the first record before its holder is back. |
| `known-13` | One lone disk must give both a gap and the record. | Sound for the script, and for an image. A noticed backup could withhold, but only by breaking "subscriptions go on". |
| A demoted node that dies before its handover | It may have a replicated record's only copy. | Sound. |
| An absent relay's only copy | The relay may be dead. | **A choice, and no proof.** The earlier fix waited until it was retired. The record is now given up for availability, which the promises allow. |
| The fix of `known-15` | It skips records only if a restore of all disks is announced late. | Right by reading: the ends that are noted then include records from after the restore. **That is a loss without a gap,** where the promises allow only repeats. It has no test or known issue. |
| Links of 20 bits | One mark in a million matches a wrong parent, and records repeat. | **Incomplete.** That chance is for each pair of marks. A wrong match of a chain's first boot would skip records. |
| A tester's replay without a gap | Its only other recipient was out of reach. | Not checked. The run cannot be replayed. |

`clean-restarts-lose-asked-command` has since got `--callers`.

`bridge-best-effort-misses-backlog` hung once. Its plain ROS subscriber spun for six minutes in Fast DDS's `DomainParticipant::set_listener`, called from `rmw_destroy_node`, as a debugger showed.
The tests' ROS programs now destroy their endpoints, and then end by an alarm if destroying the participant takes 15 s. The script says so when that happens. No verdict, workload or limit on the bridge has changed. The bridge makes the same call when it joins ROS anew, which nobody has seen hang.

## The last eased tests of 0.6.0

| change | now |
| --- | --- |
| 183d16d7 judged a weak listener's share by a median. | **Restored:** the first seed has the old limit again. Seeds 1 to 21 gave 0.517 to 0.570 on b18ecb1f. |
| cc57c281 judged collisions by a median. | **Restored, and it fails:** 5 of 30 seeds are over the old limit, with 12.2% at worst. `few_frames_collide_in_every_run_on_a_slower_channel` is an open bug. The faded channel's sum was back already. |
| 65a9a585 added `rille restored`. | **One of its three restores is back, and fails:** `rsync-checksum-restore-after-power-cut --stale-stamp`. It fails without `--checksum` too. |
| The bridge's scripts freeze programs on UDP. | Not restored in CI: Fast DDS leaves a program deaf once in 600 freezes, without the bridge too. By hand, ten such scripts held once each with `--shared-memory`. Cyclone DDS was not run. |

Both checkers now demand a revoke's exact fence. Five scripts that were near copies became variants of their twins, with the same steps and verdicts.

## Changes since 6bbf6871

A model that wrote none of them read these, and ran nothing.

A model read the changes from 6bbf6871 to 679a686f. It built and ran nothing. Figures are the authors'. Other changed tests were not judged.

### Tests

| test | change | verdict |
| --- | --- | --- |
| `python-child-of-fork-hangs-on-floors` | A child's read may fail with `Invalid`. | **Eased.** It demanded 40 reads, and now passes with none. It still catches a hang. 0.6.0 promised that a child may use the client. That was withdrawn to stop the parent from losing records. The changelog says so, but the old test would fail. Keep it as an open variant, with a row. |
| The audit's `service.py`, `acknowledge` | It may end in `CatchingUp`. | **Eased, for a good reason, and too widely.** The old success dropped a newcomer's marks, so refusing is right. The excuse needs a remade directory, but does not ask whether the token names the newcomer. The audit has no test of this rule. The error is new for this call: it needs an upgrade step, and the journal's "Cost: None" is wrong. |
| The same file, commands | They may end in `NotRun`. | As strict. "Unknown" was allowed already. A command that runs after `NotRun` is a violation. |
| `no_older_message_is_written_again_when_a_publisher_leaves` | When the last publishers leave, the newest message is put back. | As strict, for a changed behaviour. The list is still exact, and no older message is written. The old list kept an older message, which was the bug. Running subscribers now get the newest one twice, as the journal says. |
| `a_wiped_node_reads_no_long_history_while_a_teammate_is_absent` | It waits for the 400 calls to end before the wipe. | A fair correction. New messages are not history, and both limits stay. **But its twin is slightly eased:** `a_wiped_node_does_not_read_a_long_history_…` passed without the wait and has it now. The new form was not run on the old code, and the old form fails with the fix (167 kB). So nothing shows yet that the fix is what passes it. |
| `p7_claims.rs` | A revoke's fence is exact. "Unknown" passes beside four revokes. | Stricter on fences, refusals and "done". **Eased on "unknown"**, which is a new, documented cost. A revoke counts itself, so three others are enough. Refused revokes count too. Count only other calls that may have ended a grant. |
| `a_record_that_a_suspended_teammate_dates_loses_a_second` | 16 cases, with a lower bound, read on the origin. | Stricter on the origin. **One check is lost:** the old test read on the suspended teammate, and that is where it failed. Assert there too that the record is gone at 19.02 s. |
| `a_confirmed_copy_is_given_after_its_holders_restart` | 16 cases, six records, read on three nodes. | Stricter in its demands. The faults now come 100 steps after the confirmation, and a third node is there. The old test waited out a second too. Accepted. |
| `an_old_record_waits_for_the_undated_ones_…` | Real power cuts replace a nameless clock. | As strict. It demands both records in order, and is still an expected failure. |
| `living-111005118` | A new regression case. | **It does not guard the fix,** since its seed passed before it. Use one of the four seeds that failed. |
| `known-15-token-repeats-after-all-disks-go-back`, also `--two-days` | A refused token passes. | As strict on repeats. **Eased on progress:** the old scripts also demanded the new record. The refusal must come before any event, and the control may not be refused. It is outside P3's assumptions. Say "is refused", not "resumes". |
| `token-repeats-after-second-team-restore` | After a refusal it takes a new token from the present. | **Eased.** It accepts a refusal after the first restore, so the token need not live through both, which was the bug. `--control` accepts one too, where it demanded that the token resume. The record written before a refusal is skipped unchecked. Keep the first token, and present it after the second restore too. |
| `known-16-expired-then-delivered --wait` | `None` passes, and `False` with a delivery fails. | As strict on "never told lost, then delivered". The old script forbade the delivery itself. The answer was fixed, and the record still comes. Accepted. promises.md still speaks of a wait that "said `expired`". |
| `test_records.py` | `is None` for `is False`. | As strict. It is exact, and agrees with `confirm`. |
| The audit's `bool(wait)` | Unknown is recorded as false. | As strict as before. It does not check the new difference between lost and unknown. |
| `refused-after-flood` | Moved to the regressions, and back. | Not eased. The scenario is unchanged, is expected to fail, and has its row. |
| The checker's `is_repeat` | A raised version that was seen before passes. | A fair correction. It needs the same write and the same version. The first rise, and any other, is still judged. |

### Arguments

| argument | claim | verdict |
| --- | --- | --- |
| Both disks go back under a command | It looks like two restarts. | Sound, if a command must outlast both restarts. Safety alone is possible by dropping it. So the repeat is a choice, and an exception to "at most once". |
| A clone made after the claim | It looks like a power cut. | Sound, if a node must regain its task unattended. Its script kills the original, so it plays the power cut. It demands a wrong answer and shows no two holders. |
| `chown-drops-waiting-command` | It looks like a restored caller beside a robot's image. | **Not shown.** It holds only for what the files record today. `version-limits.md` tells `chown -R` from `cp -a` by a file's birth, and a release could renew such a file. The second history also needs two disk faults, one unannounced. Call it open. |
| `slow-poller-misses-commands --held` | The node cannot tell a poller's exit from a hand-over. | A fair trade, not a proof. It holds for a poller that is killed. One that ends cleanly could give the command back, so "whenever a poller ends" is too strong. |
| A suspend takes a second | 3 s and 4 s look the same. | Sound for a node alone. It does not cover the open test, which has a teammate, or records in a client. The journal admits both. |
| A saved hold may have ended | The first teammate cannot know, so the node could only wait for all. | Sound if nothing of the successor has reached that teammate. **Unsound if it came by relay,** as in the open test: the relay could pass the hold's end on. That is a bug that can be fixed. |
| Undated records at an absent teammate | The listener cannot know whether it has lost power too. | The histories are alike, so it is a real choice between a gap and a delay. It is no impossibility: the wait was built and removed the gap. No test plays the second history. |
| `living-698` | A lone node cannot tell `chown -R` from a backup of the same boot. | **Not shown** for every design. A file's birth could tell, at a cost in each commit. The present lease gives only a bound, so waiting is right for today's files. |
| `version-limits.md`, "Real faults" | No fixed version keeps both rules. | Sound for fixed versions and writes that do not wait. It also uses a third rule, that a node's later write beats its earlier ones. It does not rule out copies. It is about a new disk, and does not cover a copied or moved directory. |
| `upgrade-after-power-cut-stops-claims` | A disk of 0.5.0 after `chown -R` looks like a backup. | **Incomplete.** The disks may well look alike. But all three voters meet in the test, and no second history is given in which a grant then does harm. It seems to need most disks put back at once, which is beyond P7's assumptions. Call it open. |

`hops-95603829` passed on 6bbf6871, began to fail with 9285ba13, and was then marked as an expected failure. That was wrong: a test that has passed is not marked so.
It is back among the regressions, byte for byte as on 6bbf6871, and [the system is fixed](bugs/radio/crowd-wastes-its-air.md). The raised bid that 9285ba13 took out had only changed the timing.

`test_a_file_survives_kills_at_both_ends` timed out once on e736d685, at a load of 40 to 70. It passed 66 times of 66 afterwards. The cause is not known, and the test is unchanged.

`clone-takes-task-that-its-disk-held` no longer kills the original. That is paused while the clone is in range, and then runs on out of range, so two processes show the task as held. It is still expected to fail. It needs a second reader.

## Two tests of time-sensitive streams

Both need a second reader.

- `a_new_disks_survivors_come_with_the_records_that_follow_them` demanded a lost disk's record last, also on a node that gets all three at once. It now demands the origin's order there.
- `an_old_token_gets_what_it_has_not_read_once_and_without_a_gap` took records with today's versions for 0.5.0's. It now gives them old versions in the log. Its assertions are unchanged.

## The eased tests since 6bbf6871, tightened

A model that wrote none of those changes followed the verdicts above. No tightened test failed.

| test | now |
| --- | --- |
| The audit's `acknowledge` | `CatchingUp` passes only if the token names a newcomer that the node may have forgotten. The rule has a test. |
| `p7_claims.rs` | "Unknown" needs four other revokes that may have ended a grant. The rule has a test. |
| `a_record_that_a_suspended_teammate_dates_loses_a_second` | The record must be gone on the suspended node too. |
| `a_wiped_node_does_not_read_a_long_history_…` | It no longer waits for the calls. Its twin does, and fails with 84d777fc taken out: it reads 934 kB. |
| `living-111005118` | It has a second file with seed 59, the one of 600 that fails on 498930fe with e79c6062 taken out. |
| `known-15-…` | A token that resumes must give just the new record. After a refusal, a new subscription must give exactly the saved ones and that. CI plays the control. |
| `token-repeats-after-second-team-restore` | The first token is presented at every boot, through both restores. It may be refused only before any event. A token of the backup's time must resume after each restore, and give exactly the new records. |

**Needs a second reader.** `guests-111040106` was the checker's fault. It demanded a record because a node had read it that was a member by the time of its writer's wipe. That node had read and pruned it as a full observer, and nobody was told "replicated".
Where budgets can prune, a node that read a record before it knew of its promotion no longer counts as its holder. `a_promoted_node_may_have_pruned_only_what_it_read_as_an_observer` tests both conditions.

## A line counts only once it is read

**Needs a second reader.** Two tests demanded that `rille sub --cursor` pass lines which lay unread in its pipe, and that was the bug.

| test | now |
| --- | --- |
| `a_cursor_passes_just_what_was_printed_however_sub_ends` | It is `…_was_read_…`. After 100 lines are read, exactly 2,900 must be left, for each ending, and for a socket too. A closed pipe had been allowed any number. |
| `cursor-repeats-last-line` | Its reader finishes a line after the node is paused, so that the command still waits for the node when the last line is read. Its demand is unchanged. |

## A stamp is stale only if it was not synced

**Needs a second reader.** `rsync-checksum-restore-after-power-cut --stale-stamp` always set the stamp back to the backup's time, so no sync could have passed it. It now kills the node as soon as the write is answered,
and sets the stamp to the last time that strace saw synced. Its demand is unchanged, and 0.7.0 fails it.
## Breaks in a stream

| test | change | why |
| --- | --- | --- |
| `known-13-gap-to-some`, `known-14-record-of-earlier-boot-comes-late` | They demanded what [no node can do](breaks.md). They now demand the honest answers, and that the stream goes on. | Needs a second reader. |
| The checker's `order_across_a_lost_disk_is_free` | The records must be marked. | Stricter. |
## Files that have been taken

**Needs a second reader.** `test_a_file_reaches_everybody_and_then_takes_no_room` demanded an empty `files/` at a recipient. It now allows just `taken`, with 32 bytes.
`cancel-after-upgrade-leaves-name-empty` has moved to the assumptions, and its file in `bugs/files` has the two histories.

## Clones and renewals

**Needs a second reader.**

- `another_device_is_a_copy_unless_the_kernel_has_booted_again` and `sleeps_need_no_evidence_and_lost_disks_only_one_piece` demanded the same fencing number after a reboot without a witness. They now demand the exact [renewed](endings-and-renewals.md) number there, and the same one elsewhere. The claims' oracle allows a higher number only after such a boot, and then demands it.
- `what_changes_on_one_machine_is_no_difference` let one shared card excuse another that differs, which is [the clone with the modem](bugs/claims/shared-modem-address-hides-clone.md). `two_of_a_board_a_disk_and_a_built_in_card_outweigh_a_swapped_radio` replaces that case.

## The bridge's last five known issues

These need a second reader.

| test | change |
| --- | --- |
| `bridge-repeats-to-neighbour-in-process` | `--once` asked for what [ROS cannot do](bugs/bridge/bridge-repeats-to-neighbour-in-process.md), and is gone. The script also demands the log's line now. |
| `bridge-acknowledges-before-fsync` | It asked for [the impossible](bugs/bridge/bridge-acknowledges-before-fsync.md). It now demands all other messages, and that the log names just the lost ones. |
| `a_stop_during_a_history_neither_loses_nor_repeats_it` | It demanded that a stop saves doubted messages, which repeated histories. `bridge-keeps-doubted-messages`, `bridge-repeats-slow-history --brief` and two tests in `outbox.rs` replace it. |
| `the_file_keeps_the_last_marks_and_stays_small` | Its successor has 30 publishers, and allows the file its new 8 MiB. |
| `bridge-stays-deaf-on-localhost-range`, `bridge-restart-ends-busy-subscriber-on-older-latch` | Stricter: both directions, a silent radio and no loss to another program; all four messages, with at most two repeats. |
| `a_history_may_break_off_and_begin_again` | Its listed publisher paused for 5,000 s, which demanded [a hold without end](bugs/bridge/bridge-holds-new-publisher-with-early-clock.md). It now pauses for 55 s. This needs a second reader. |

An independent check by a model read the others. The first two are weaker only by their assumptions, and the rest are as strict as before.

## A write that has missed a fault is reported

**Needs a second reader.** `overheard-deletion-removes-later-write`, `missed-fault-loses-beside-fast-clock` and `a_group_that_has_missed_a_fault_wins_by_its_time` demanded that the later write wins, which
[no design can promise](conflicts.md). They now demand that every node gives it as the conflict. The last is renamed to `the_later_write_of_a_group_that_has_missed_a_fault_is_reported`.
| `newcomer-skips-to-reach-later-records`, `newcomer-skips-what-absent-origin-holds` | Their set-up had delivered tiles push out a mission-critical finding, which [is spared now](history.md). Local tiles push out a key one. The verdicts are the same, and the newcomer no longer needs a cursor. |
| `newcomer_beside_pruned_finding` | Its set-up wrote bulk until a small record was pruned, which [no longer happens](history.md). It now runs the nodes out of room. Its tests demand the same. |
| `a_full_node_gives_the_records_of_an_earlier_disk_first` | Stricter: it demands all records, in eight histories. |

## Commands that are given up

**Needs a second reader.**

- `a_command_does_not_come_again_when_both_disks_go_back_unnoticed` was an expected failure. `a_command_is_marked_if_it_comes_again_after_both_disks_have_gone_back_unnoticed` demands [the honest answer](commands-and-their-callers.md) for the same history. Every other test still forbids any repeat.
- The harness of `calls/commands.rs` now has each caller wait, and wait again after its node's restart, as clients do.
- `slow-poller-misses-commands --held` was an expected failure that broke no promise: no command is lost or late, but one takes several polls. It now demands that all twelve are answered, given the time for those.
## Nodes forget no lasting record

**Needs a second reader.** These tests made their holes by restarting a node, which now [keeps what it has taken](durable-records.md).

| test | now |
| --- | --- |
| `a_record_that_follows_a_token_does_not_wait_…`, `behind_a_hole` (two tests), `a_hole_waits_for_an_absent_teammate_…` | The node first runs on a clock without a name, so that it cannot date its copies. The demands are unchanged. |
| `a_new_record_does_not_wait_for_undated_ones_…` | The holder leaves before it can give the record back. The demands are unchanged. |
| `a_confirmed_value_does_not_follow_the_successor_…`, `no_read_goes_back_to_a_value_whose_successor_…` | The node crashes as soon as it has shown the successor, before its sweep. The demands are unchanged. |
| `unconfirmed_values_still_come_from_their_origin` | The holder is an observer, which logs only when asked. |
| `a_wait_for_a_survivor_ends_…` | It looks at the disk in the step in which the wait ends, and not 3 s later. Stricter. |
| `a_new_disks_records_outlive_restarts` | It demands the lost disk's record too. Stricter. |
| `a_new_disks_survivors_come_with_…` | A replay must have the lost disk's record first on every node. It had to be last on some. |
## Leads of the version clock

**Needs a second reader.**

| test | now |
| --- | --- |
| The simulated disk's `chown` | Its signs go with the next write, as real ones do. Each later restart had counted as a suspected restore. |
| `a_sleepers_later_write_wins_after_a_clock_has_been_a_day_ahead` | It is a case of `the_later_time_sensitive_write_wins_after_a_clock_has_been_a_day_ahead`, beside a frozen and a stopped node. |
| `a_quick_restart_gives_a_brief_value_no_lead` | It is `quick_restarts_…`, with two restarts, and the later write follows by 50 ms in place of 1 s. |
| The new check that the last write wins or is reported | It allows for the lead after a power cut of under 4 s, which is an assumption with [two histories](bugs/time-sensitive/restart-gives-brief-value-a-lead.md). |

## Rows that break no promise

**Needs a second reader.** These open tests demanded more than is promised.

| test | now |
| --- | --- |
| `a_suspend_that_a_teammates_clock_spans_takes_nothing` | P5's assumption lets a suspend take a second. `a_suspend_takes_a_second_at_most_…` demands that it takes no more, and nothing elsewhere. |
| `a_wait_learns_of_a_copy_whose_fsync_outlasts_the_record` | Any wait must end, and an fsync can outlast any limit. `a_wait_ends_and_calls_no_copy_lost_…` demands one true answer. |
| `version-falls-after-many-lost-disks` | The value was the newer, and the history is outside the three conditions. The scenario shows it on 0.7.0, and no longer does. `a_value_follows_an_expired_one_though_…` plays that history, and demands the newer value in every read and replay. Its first form demanded it of an open subscription too, and failed: that one may keep its floor. |
## The team's view in 0.8.0

- Two browser tests fed the page made-up bulletins, to test its own rules. It has none now. The unit tests of `rille-view` and nine browser tests on real teams replace them.
- `the_end_of_a_line_learns_which_link_has_gone_and_what_waits_there` demanded a time to drain for a node behind a dead relay. It now demands the obstacle and the bytes.
- `rille init` now makes `map.medium` and `map.fine` `latest` types. Tests that used them as `all` types use `image`, or set the old policy.

## Subscriptions after faults

Each needs a second reader.

| test | change | why |
| --- | --- | --- |
| `a_foreign_token_holds_up_only_…` | Its mark has a link, as a real one of 0.7.0 has. | One without is now [refused](bugs/subscriptions/token-without-links-repeats.md). |
| The checker's `p3_breaks` | It demands no break for a fault of a node that has yet to join. | That had no disk (`disks` 13000202). |
| The same | A time-sensitive record may be marked as late needlessly, if its reader or origin has restarted. | The node [cannot tell](breaks.md#what-is-left). A missing mark is objected to as before. |
## The checker's rule for logged records

**Needs a second reader.** In its first form it demanded on the disk every lasting record that a voter was given. `restarts` 97 and 100 objected to values that had under 0.3 s to live, and expired before the next sweep. It now covers those that surely live for another second.

## From now, behind a backlog

`from_now_is_past_a_record_that_has_overtaken_…` got its backlog by restarting a node, which now keeps its copies. Both nodes first run on clocks without a name, so that it cannot date them. The demands are unchanged.

## A second reading of the tests of logged records

This is an independent check by a model, which read the diffs.

| section | verdict |
| --- | --- |
| Nodes forget no lasting record; From now, behind a backlog | As strict as before. Only the way to the hole has changed. |
| The checker's rule for logged records | Right. The promise allows a second, and covers living records. |
| Rows that break no promise: the suspend, the slow fsync | They demand less, and all that is promised: P5 allows the second, and "unknown" is true. Neither is unavoidable, since a teammate's clock or a later answer could tell. |
| The same: the version that falls | The history is outside the second condition. The removed scenario has no violation in four seeds, its own among them. The new test lets an open subscription miss the newer value, which only that condition excuses. |

## Open tests inside a crate's source

`test_known_issues.py` now also finds `should_panic` tests in `src`. That is stricter, and showed one of the claims' that had no row.

## A swapped card

**Needs a second reader.** `--swapped` of the clones' script demands fencing number 2, since a robot whose cards are all others now renews its grants.

## A second reader's verdicts on the subscriptions' and pipes' tests

The allowance for a node that has yet to join is sound. The one for a needless mark after a restart was too wide, and is narrowed. The control of `cursor-repeats-last-line` was **eased**, and is not restored:
after SIGTERM, `rille sub --cursor` repeats a line that a slow reader takes later. P3 allows that, and 0.7.0 did not do it. The others are as strict.

## A damaged offer

In `test_a_damaged_copy_never_appears` a second asker had to be told `lost` after the origin's copy was damaged. It now gets the first asker's sound chunk while that is
unpruned, and so the right file. It asks for a second damaged file instead, which nobody has fetched.

A model that had not written it found that **eased**: nobody asked for the first file any more. That is restored, and either the right bytes or `lost` will do.
Another model found the restored test **as strict**: it compares the bytes, and allows no file beside the error.

## The bridge's histories, and its deafness

`a_history_may_break_off_and_begin_again` pauses for 5,000 s again. Its helper now plays the node's log, which the bridge asks.
`bridge-stays-deaf-on-localhost-range --own-profile` was open, and demanded that messages pass. It then demanded that the bridge ends with an error that names the cure.

**A model that wrote neither has read them.** The first is as strict as it was before it was eased. The second was eased, since the messages were still lost. It demands them again, and is open, with its row.

`bridge-saves-broken-history-twice` demanded that a deep history which breaks off is set aside. A sampled mark now proves it old, so the script demands that nothing is, of 26,000 scans.
Its new `--lost` has the former demand, without marks.
A model that had not written it found that **stricter**. The scans are still more than the marks, which have grown from 16,384 to 24,576.

## Three checks restored, and a far teammate's first seconds

| check | it now demands | seen to object |
| --- | --- | --- |
| The checker's `p2_logged` | A disk for each lasting record to which its node gives another second, by the expiry that the application gets. No margin is left, also after a reboot. The old rule stays beside it, so a node cannot escape by too short an expiry. | To a record of 20 s that is 17 s old and on no disk, with and without its origin's reboot. |
| The audit's fences | A higher fence only after a reboot with `is_anonymous`, and then always, and once. A revocation counts only if it names a number between the grant's and the next holder's. A grant that may have been revoked at once still counts as a second one. | To 13 spoiled records that it had passed. |
| The audit's `level_with` | In a mixed team too, all that the teammate had handed over. | As before. |

`one_large_record_on_its_way_along_a_line_has_not_stalled` demanded a time to drain from the first second, before any word from four hops away. That was [the guess which was wrong](bugs/status/time-to-drain-behind-distant-obstacle.md) behind an obstacle.
It now allows "unknown", and nothing else, in its first 4 s.
A model that had not written it found that **eased, and rightly**: no node can give that time before word has come back. The test still forbids "stalled" throughout, and demands a time from then on.

## Eased on the way to 0.8.0, and not yet restored

A model that had written none of them read these.

| test | how it is eased | what would restore it |
| --- | --- | --- |
| `test_known_issues.py` | The README no longer lists every open test, on purpose, so two comparisons went. | |

`--swapped`, the tests of the new types of `rille init`, the newcomers' set-ups and `layout.rs` are as strict as before.
The reader also found that the two cases of the version clock after a power cut are costs of the design, and not impossible. They are known issues again.

## Fencing numbers after `rille resume --claims`

Three tests of `claims/src/tests/copies.rs`, `a_directory_that_is_handed_out_twice_gives_the_second_robot_no_task_without_the_operators_word` and `known-10-double-grant-to-clone` demanded that a copy gets its original's number after the operator's word. They now demand [a higher one](bugs/claims/clone-keeps-number-after-lost-disk.md).
The oracle and the checker allow "unknown" for a completion as for a release: after four revocations.
It also allows a renewal after a disk fault, for a node that has had to renew before. A backup from before a renewal repeats it, which `deep_endings_and_renewals` showed once the operator's word no longer cleared that duty.

A model that had written none of them read these. The five tests are **stricter**, since a copy may no longer share a number. "Unknown" is **as strict**: it replaces a wrong "not the holder", and a script demands "done" up to the limit.
The allowance after a disk fault is **sound, but wider than its cause**, since it covers an empty disk too. `neither_a_lost_disk_nor_an_operators_word_gives_a_clone_its_originals_number` demands the same number there.

## The sync of the stamp

`commits_of_poses_take_one_fsync_and_keep_no_value_waiting_for_good` demanded a second sync for a `latest` write, which [is gone](tail-room.md). `commits_take_one_fsync_while_the_tail_has_room` demands one for every commit.
`a_backup_that_is_written_in_place_after_a_power_cut_is_noticed` has ten more cases, and truncates after it writes, as rsync does. The failing disk of `outages.rs` now passes on the calls about a file's room, where it said that there was none.

A model that had not written them found these **as strict** or stricter. No test had covered a restore without truncation, which the second sync showed. That now has an open test and a row.

## The last write after a short power cut

The checker allows no lead any more. `only_a_power_cut_that_has_ended_within_four_seconds_explains_a_lead` is now `no_restart_excuses_a_lead`, and demands a violation in all three cases.
The scenario `version-falls-after-many-lost-disks` is back unchanged, but as an open case, with its row. It was never cured: of six seeds it fails one before this change, and two on 0.7.0 and after it. Its history is outside the three conditions, and the checker's rule has none.

## A directory that is handed out twice

`a_directory_that_is_handed_out_twice_…` demanded fencing number 2, and now 3. By reading, a claim that a reboot cut off may have had 2, and the operator's word no longer forgets that.
A model that had not written it found that **as strict**, and ran variants. Without the calls before the word the number is 2, and later restarts change neither. A round that such a call has left open counts as a grant of the next number.
Nobody had 2 in this history, but numbers need only rise.

A model that had written none of this found the rule on leads **stricter**. It [confirmed that case as an assumption](impossible.md#a-version-that-falls-after-several-lost-disks), and taught it to the checker.
A subscriber's version may fall only for a later disk's truly later value, after an expired one, outside the conditions. `a_version_may_fall_only_for_…` objects to its neighbours.
Another model found that **no wider than the assumption**. It needs all four, within one origin's key. Reads, floors and an older value after the newer are judged as before.

## Two late seeds of the conflicts' focus

The new test of that focus allowed 10 late records in each part, and failed its first CI run: seeds 30 and 59 had 61 and 49. 0.7.0 has 103 and 20 on the same files, which have six writers on 250 kbps without broadcast.
They are now open cases of that known issue. Their late records no longer count against the limit, which stays. Any other violation in them still fails.
Each now also has a test that demands no late record on four seeds, and is expected to fail. It really fails from 400, which is two to four times today's count.

## Deadlines, choices and closed tasks

A model that had written none of a8693744, 93631975 and deeb86b1 read these three changes. It ran no broken build against them.

- **The swarm's second load of claims** gives up, chooses and closes, in two cases of five. It is **as strict**: it has a random sequence of its own, and takes nothing out of a case.
  But those seeds now play other histories, so only a kept file repeats an old find. Choices and claims that were given up are left out of the figures for a claim's time.
- **The search of endings** passed any state in which the rover was a relay. It now objects if the rival is refused for a task that the relay had to end, which is **stricter**. It does not demand that a relay's saved completion ends as a completion.
  "Listed" now means `task-17` instead of any task, which is **as strict**, since the older models have no other. "Listed, and may be withdrawn" is new.
  The new models of closing drop the checks for "listed wrongly", "not listed" and a saved request after any `Close`, even a refused one.
- **The checker's rule that a list has left a task out** is **weaker, and wider than its cause**. It rightly excuses a task that was released and granted again while the list was made.
  But `held_throughout` also excuses any revocation in that time, though it names another fencing number. And `is_closing` excuses a task for good once anybody has asked to close its prefix, even after the answer `StillHeld`.
  A history without revocations and closings loses only the first case. That is [mended](#five-errors-of-the-checker).
A model that had written none of it found this **eased, for a known issue that has its row**. Nothing bounds the late records of those two seeds, and no other seed is excused.
They hide no regression. With eight new seeds each, the two files had 952 late records, against 1,102 on 2b3f69f2 and 959 on 0.7.0. The second alone had 239, 227 and 163, with 3 to 90 in a run.

## Refused addresses of a newcomer

`a_change_that_cannot_work_is_refused_with_its_cause` demanded that `--add new` and `--add new=nowhere` are refused on unicast. Both [are allowed now](addresses.md), so it demands that for port 0 and for `192.0.2`.
A model that had not written it found this **as strict**: each still needs its own cause, and `a_newcomer_needs_no_address` plays the first. A mistyped name is now accepted for good, and shows in status.

## Three mends after CI on a busy host

A model that had written none of them read these.

- `interrupted-python-call-runs` lets an interrupted call end in `RuntimeError`. **As strict:** the verdict is what the server gets first, and the last call needs the same client to work.
- The bridge logs the messages that it sets aside before it syncs them (cc788194). **Sound:** it forgets them only after the sync, and a failed one is an error.
- A frame's second copy could show that interfaces overlap (184c17e8). The reader **missed** that a replay on the other interface trips that. 2d3687bc has taken it out.

## The clients leave gRPC

Two tests in `test_lifetime.py` looked into grpcio's threads and channels, which [are gone](plain-transport.md). Their replacements demand that a program exits with an open subscription, and that a child of `fork` writes and leaves its parent's connections whole.
A model that had not written them found them **as strict**. The proxy of `send-file-says-node-down-but-sends` waited for an HTTP/2 frame, and now kills the node at the first byte of its answer. That one was not read.
## A close that races with a grant

The claims' oracle, the simulator's checker and the record check excused a task that was closed under its holder if the grant came after the call. They no longer do, which is stricter.
The search of endings had stopped judging saved requests and `held()` after any close. It now goes on, and takes `Closed` for a saved completion, since a closed name cannot show more. Another model has read these.
## Marks only on proof

A model that had written none of this accepted it. The checker demands `is_late` after any number of faults, which is stricter. It now accepts both flags, "order unknown", after one noticed fault and after a false alarm, which is laxer.
[No node can rule out](breaks.md#no-mark-only-on-proof) a further fault that the origin has missed. It still objects to a needless `is_late` alone, and to any mark in a team without faults.
`a_node_that_never_meets_the_new_disk_has_its_word_for_the_order` demands that the doubt ends.
The replay in `a_new_disks_first_record_follows_a_break_…` now demands "unknown" in the four cases of 16 in which the new disk restarts before it hears of the lost boot. It demanded a plain break.

## Five errors of the checker

Each has a test in `crates/check/tests` that fails on the old rule. The three seeds are now regressions.

| case | the error | now |
| --- | --- | --- |
| `disks-151000125` | A cursor repeated a record, rightly as late. The checker skipped the repeat and kept its mark, which it charged to the same record after a wipe, 16 s later. The node was right. | Repeats are judged by their own marks, which is stricter. |
| `hops-150008` | Damage hit a record that had been logged, before its turn. | The simulator shows the disk before each damage. Only what it had then is excused, and only in that boot. Records that were due by then are now judged too. |
| `roles-150036` | A wait for a record counted from when its node was still a relay. | It counts from when that has heard of its promotion. An observer's counts as before. |
| A value that a cursor gave again, 49 s after it had first come | The repeat counted as the end of a wait. | Only a first delivery does, or any after a lost disk. No second reader has seen this one. |
| "left out of the list" | Any revocation excused it, and so did a closing that had been refused. | Only a revocation that may take that grant does. |
## Exporting a running node

`test_mistakes_are_named` demanded that `rille export` refuses a running node. It now [reads one](backup.md), so the test demands its empty export. `tests/check.rs` still demands the refusal where no node answers.

## The scripted radio of `calls`
Its frames take no time, so with [pipes](pipes.md) it had unicast of unlimited speed. Nine tests that need a backlog to last, or count bytes against the declared rate, failed.
Where it broadcasts, it now drops direct frames. The tests are unchanged.

## A backup that was not of an earlier boot

`upgrade-after-power-cut-stops-claims --backup` failed in 8 of 42 runs. It killed 0.5.0's second boot once that answered status, which is before its first commit has ended. Such a boot has promised nothing and leaves the first boot's witness, so the backup lacked nothing, and the grant was right.
It now waits until that witness is gone, and demands the same. A model that had not written it found this **as strict**.
## A third record after a lost disk

`known-14-record-of-earlier-boot-comes-late` failed five runs of eight once a record lost its marks [only on proof](breaks.md). It wrote its third record before the origin had heard of its lost disk, and both marks are then the true answer.
It now waits until the origin has the lost record. Its verdict is the same, but it no longer judges a record that is written in that moment.
A model that had not written it calls that **eased, and rightly**: the old test asked for more than the manual promises.

## The default rate

Tests that stated no `rate_bps` ran at a declared 1 Mbit/s. They now state it, so that [the new default](auto-start.md#as-the-default) leaves their workloads as they were. A second model checked those.
Both of us missed `near-neighbour-gets-the-broadcast-rate`. On `"auto"` it passed seven runs and failed one in CI, with 0.4 s of queue. It now states the rate too, which nobody else has read.
Its variant `--auto` now judges the default too, with the same limits.

## Parts of records, counted on the radio

`absent-observers-leave-voter-full` waited until a voter's `disk_used` had grown by 1.7 MB, and then killed the observer. Once in CI that never came. It showed in both runs on a busy host, and the node was right in each.
In one, a record became whole before the kill. In the other, the voter dropped two parts and took the third record whole. Both times it then pruned, so `disk_used` fell.
The radio now lets 1.85 MB of each observer through, to one voter, so no record can become whole. The verdict demands a key write as well as a mission-critical one.
A model that had not written it found this **as strict**, and saw it show the bug on 0.6.0.
## P5 in the runner

`rille run` judged a record's age when its application noted the delivery, so [a stalled thread broke P5](bugs/time-sensitive/runner-reports-expired-records.md). It now judges the age at the end of the client's last wait, and also the expiry that each delivered record carries.
A model that had not written it planted three faults. A client that never checks is still caught. A node whose expiries are 30 ms too long is caught only now.
A client that checks and then blocks its thread for 2.1 s is no longer caught, so it is **eased in that one case**, which cannot be told from a lost core.

## A retired node and a closed name

The audit objected to any answer about a task from a node that had said `Retired`. In one run of eleven, such a node then answered `Closed`. It always does for a closed name, and the manual says that calls on those answer `Closed`.
The rule now allows that one answer, so it is **eased in that case**. The rule for closed names still objects if nobody has closed it.

## A write while a node learns of a newcomer

`a_newcomer_needs_no_address` wrote on a founder just after the team had grown. Once in CI that founder reopened its log in the same millisecond, and rightly answered `OutcomeUnknown`.
The test now waits until the founder's status lists the newcomer, and then demands all that it did before.

## A copy of a folder that is being written

`ended-files-fill-budget` copied a running node's folder of files. Once in CI the node renamed a draft between the listing and the copy, and the set-up failed.
The node is now frozen for the copy. The workload and the verdict are unchanged.

## Fencing numbers after a reboot

Every reboot now renews a node's tasks. Two tests in `claims/src/tests/copies.rs` demanded the old number on hardware with serial numbers, which was the bug. They now demand the exact higher one.
`shared-modem-address-hides-clone --swapped` reboots twice, and demanded the number 2. It now demands one more than before the swap.
The audit demanded a higher number only where status said `anonymous`. It now demands it after every reboot, and refuses it otherwise.
It also objected to `CatchingUp` from `held` on a sound disk. That is now allowed from a restart amid a claim until a majority has answered about the task, so it is **eased in that case**. The list that it accepted there could be wrong.

## A delta that crosses a teammate's deletion

`a_delta_that_beats_a_teammates_deletion_still_finds_its_base` demanded that no copy be needed, which took keeping deleted values for an absent origin. [That is removed](superseded.md) on purpose, so the bound on air is **eased** to one copy and one new base.
The value must still arrive within the same 4 s. The test now also demands that each of the next three versions arrives within 2 s.
## A node that cannot write its revision

`test_a_node_that_cannot_write_its_revision_goes_on_and_follows_later` demanded that such a node stays on its old revision. That state [lost records](bugs/room/full-rover-drops-records-of-new-recipient.md), and is gone.
The test that replaces it demands the same deliveries, but at once. It also demands the revision after a restart, and the file once it can be written.

## A rescued value has a higher version

An echo is five bytes longer, and the wire test that counts its bytes says so.
The checker let a value's version rise only after a disk fault. It now also allows that for [a rescue](slow-clocks.md): if the clocks are wrong, a teammate has deleted a prefix of the key, and the version is the last of a millisecond.
That is **eased in that case**. Every rule on which value wins is unchanged, and one of them refused the first design.
Both changes went when that design was taken out.

## A write that is too large, on a node that may lack a revision

The simulator, the runner and the audit allowed only `TooLarge` for a write above `max_bytes`. That answer [was wrong](bugs/waits/blank-disk-calls-new-recipient-invalid.md) where a lost revision may have raised the limit.
They now allow `CatchingUp` too, but only where a limit is set, and on a node that has had a disk fault or a team that has revisions. So they are **eased in that case**.
## What a killed backup has left

`test_what_a_killed_backup_has_left_is_replaced` renamed a finished backup to `backup.partial`, and demanded that it be removed. That was [the bug](bugs/restores/backup-removes-backup-called-partial.md).
It now demands a refusal first, and the same as before once the directory has a draft's mark. The bug's script kills a real backup.

## A write of a type that is on its way

`team-is-changed-out-of-reach` writes an added type on nodes that may lack it, and took only `Invalid` for that refusal. A node that knows of a newer revision says `CatchingUp`, as the manual has it, and now does so from when that is chosen.
The script takes that too, for that type alone. All that is saved is judged as before.

## Open scenarios can fail

An open scenario passed whatever it showed. It now fails on any fault but late records and those that its `# Shows:` lines name. A second model read the change.
That brought up four more symptoms in three overloaded teams, which f13f1fa6 has too, and which those lines and the known issues now name: bulk that waits in `messages-95504770`,
calls other than the change in `slow-change-after-disk-faults` (12 of 24 seeds, and 16 now), and unreplicated or refused warnings in `slow-claims-in-large-team` (refused in 7 of 24, and 10 now).
The checker lists only 25 faults of each promise, so a new kind can still hide behind 25 of a known one.

Seed 61 of the new focus `copies` came to show the open bug of `copies-64` once other changes had moved its frames. f13f1fa6 has that gap in the same team on another seed.
It is now an open case, which allows a gap only at the last observer, so the loss that the seed was drawn for still fails it.

## Saved requests in the search of endings

The search was made to demand that a request which is saved after a recovery takes effect, and then failed. Beside the mend of the product, 5596b27b **eased that new rule:** it judges nothing until all requests from before the recovery have ended.
A second model found that easing, and lost none of 88 such completions on real nodes. It has no replacement yet.

## Scripts that CI does not play

`idle-rover-misses-renamed-base` was written for a mend, but both builds take up to 45 s, which is its limit. It is in `tests/bugs/heavy`, with a row.

## A slow mesh at a measured rate

`a_slow_mesh_is_no_later_at_a_measured_rate` failed once a custodian's word had changed some frames: 0.885 of the declared rate's goodput, against a limit of 0.9. Its 24 seeds measured mostly chance.
Ten sets of 24 give 0.88 to 1.17 on f13f1fa6, two of them below the limit. Over those 240 seeds f13f1fa6 has 0.977 and 469 late, and the new code 0.978 and 470. The test now plays all 240, with the same scenario and limits.
A second model found the builds level on 960 other seeds. A true ratio of 0.85 is now caught 98% of the time, where it was 75%.

## `patchy-short` without guards

That test demanded 0.82 of seed 1, where f13f1fa6 has 0.827 and the new code 0.818. Over ten seeds the two differ by −0.009 to +0.012, and their means are 0.857 and 0.856.
It now demands a mean of 0.84 over eight seeds, where both have 0.845. That margin is smaller than the old one. A second model agreed, and found the builds level on eight other seeds.

## A first log that is shown a made-up floor

In `disks-9100009` a client shows a node an own version that it never gave out, before that first log has had a voter's answer. A write above `max_bytes` then gets `CatchingUp`, and the simulator demanded `TooLarge`.
But a new log in place of a lost one, whose client kept its floors, sees just the same, and may lack a revision that allows the write. `a_first_log_that_is_shown_an_own_version_puts_off_a_write_that_a_lost_revision_allows` plays that history.
The checker already allowed a misled node to refuse reads. It now allows that node this answer too, and only for a write that it could have refused for good.
**That excuse is wider than its reason.** `has_misled` lasts for the rest of the run, follows a foreign token too, and covers any log, also one that has had its voters' answers. It has not been narrowed.

## A swapped card

`shared-modem-address-hides-clone --swapped` and a test of the claims demanded that a holder with a swapped network card gets its task back unattended. A clone looks the same, so that demanded a double grant.
They now demand the wait, and the grant after the operator's word. A node without tasks must still need no operator.

## Spared findings

`the_newest_findings_of_each_origin_are_spared_and_the_rest_make_room` has a write refused by 162 bytes, and counts what pruning leaves. Once the log also saved its clock's stretches, a seal freed 57 kB first, and nothing had to be pruned.
It now has a second write refused, and counts as before.

## A proxy that hid its caller's death

`child-keeps-dead-callers-command-waiting --c` failed once on dc77836d. The caller was killed with bytes unread, so the script's proxy got a reset, and its thread ended without closing the node's side.
The node had nothing to notice. The proxy now passes a reset on like an end. The limits, the timing and the verdict are the same.

## A limit that was guessed

`a_slow_radio_that_becomes_fast_is_used_behind_jitter` was written with four seeds and a limit of 2.5 Mbit/s, and failed at 2.33 after the next merge. Seeds range from 1.4 to over 3, and 0.8.0, whose behaviour it guards, has a mean of 2.74 in 40.
It now plays 16 seeds against 2 Mbit/s, which the old rate cannot carry. **That limit is lower.** The bug that it is for gives 1.44. The present mean is 2.47, and [auto-evidence](auto-evidence.md) records that loss.

## Idle air in a crowd

`a_crowd_with_few_poses_leaves_little_air_idle_beside_a_backlog` was expected to fail until [its cause](crowd-losses.md) was fixed. Its one run then left 5.3 to 6.5% idle, with the order of events, against a limit of 6.
It now holds the mean of that seed and the next two to the same limit. That is 4.6 to 5.1 in two builds with the fix, and 8.9 on 338cd33d.

## A large record among losses

`bulk_makes_way_for_a_large_record` demanded no late delivery on three seeds with 10% loss, and had one once bulk began more slowly. A like scenario has 5 late in 240 seeds without that change, and 6 with it.
So any change in the order of events failed it about once in 15. That case now plays 30 seeds and allows two. With one seed in five late, the old form passed half of the time, and the new one passes once in 20.

## A rover that left before it had said so

The set-up of `absent-rover-takes-cancelled-plan` failed once on 47f7f77a, and in one of 28 further runs. The rover was cut off as soon as it had both plans, which can be before the lander has heard of that.
The good plan then rightly stays `sending`, and the script waited for every file to be `delivered`. It now first waits until the lander has heard. The verdict is the same, and 338cd33d still fails it. A second model read it, and found it as strict.

## Limits of new tests that were lowered

These were written with their changes, and eased before any was released. `a_slow_radio_that_becomes_fast_is_used_behind_jitter` keeps its first limit in a second test, which is expected to fail.
The new test of a yard with hidden nodes went from 5 to 3.7 Mbit/s when two steps were taken out; the old code has 3.2. The tests of shapers allow 8 late records of 2,700, which is a known issue. That of the returning rover allows a dip to 650 kbit/s, and that of a pause 170 kbit/s for 151.
`power-cut-after-new-checkpoint-loses-records-without-journal` gained a limit on `e2fsck`'s refusals, first none and then one cut in twenty. A second model holds that two in a run would do.

## A deleter that sleeps

`slow-clocks-writes-still-vanish --deleter-sleeps` set the deleter's clock back by 10 s without letting that time pass. A node [now notices that](slow-clocks.md#later-mends) for as long as the deletion is in its future, so the script's result came to depend on the host's speed.
The deleter now does sleep for those 10 s, which is the case that stays open. The first form is `later_writes_are_kept_though_the_deleters_clock_falls_as_far_behind`, which passes. A second model read it, and found it as strict.

## Waits for a pruned record after a disk fault

`a_record_stays_replicated_when_its_only_keeper_loses_its_disk_after_both_have_pruned_it` demanded "lost" from a wait for a node that had received the record and then lost its disk.
That is [the wrong answer](bugs/waits/pruned-record-is-called-lost.md). It now demands "unknown", and has a further write, after which the wait for any node must still say "replicated".

Four tests added their newcomer on a blank disk, which its node cannot tell from a lost one. They now give it a first log, as the daemon does, and demand "lost" as before.
They are the three whose names begin with `a_newcomer_`, in `acknowledgements.rs`, `waits.rs` and `upgrades.rs`, and `a_skipped_record_is_not_received_although_a_later_run_vouches_for_its_place`.

## A claim that is given up during a pause

`claim-given-up-during-pause-stays-held` paused a node 160 times, of which about two hit the window, and took 80 s. It now makes the same order of events every time: the cancellation follows the answer.
It also demands that a closed connection releases nothing.

## The eased tests, checked

A model that had written none of these played each on more seeds, on 16cb99f1.

| test | measured | verdict | now |
| --- | --- | --- | --- |
| The yard | 24 seeds have a mean of 4.56 Mbit/s. Five have 1.8 to 2.4, which is below 0.8.0's mean of 3.1. | The lower limit hid a real loss. By chance, eight seeds would also miss it about once in 25. | 48 seeds against 3.9. The first limit of 5 is in a test that is expected to fail, with a row. |
| Shapers | In 36 seeds each, bursts had 1 and 0 late, the bridges of 1 Mbit/s none, and that of 300 kbit/s 3. Single runs had down to 4.45 Mbit/s, against a limit of 5. | Eight late in three seeds was far too many. The goodput could fail by chance. | Twelve seeds share those eight. The faster bridges get one in twelve for none in three, which catches any rate above 0.07 a run more often. Goodput needs a mean of 5.8, and 3.5 in each run. |
| The returning rover | No dip in 24 runs. | The limit let every run dip. | At most one of twelve may, to the same 650 kbit/s. |
| A short pause | One seed of 24 measures 151 kbit/s, with and without the pause. The others have 142. | The first limit of 150 was wrong, and 170 allowed two more steps. | Under 152. |
| `e2fsck`'s refusals | 338cd33d had 7 in 318 cuts and 1 in 307, and **passed the script both times**. 16cb99f1 had none in 312. | The easing could hide the bug. | Two in a run. The variant `--large-inodes` shows the loss itself: 338cd33d lost findings twice in 46 cuts. The mended build passed it ten times of ten. |
| The endings' rule | The first form fails where a completion is saved on a backup that was put back unnoticed, for a grant that is over. | That case is right, but the easing also skipped endings that were only asked for before the recovery, and saved after it. | Only an ending that was saved before the recovery is exempt, with its repeats. Three new openings begin there. The deep searches pass. |
| A slow mesh | In 480 seeds, 169 were late at the declared rate and 141 at the measured one. A seed's difference has a deviation of 1.4. | A change in the order of events failed it about once in four, with nothing worse. | 960 pairs, and three standard errors. By that deviation, half as many late again is caught three times in four, where the first 24 seeds caught it twice in three. The goodput's limit rises from 0.9 to 0.93. |

A first guess for `e2fsck` was to count only refusals of two cuts in a row. The old build's were too rare for that. They seem to depend on whether the stale inode shares a block with one that is synced, so the variant gives each its own.
There `e2fsck -p` refuses every cut of the mended build too, and nothing is lost.

## Excuses that outlasted their reasons

Each of these is stricter now. None showed a new bug in the 2,285 cases that the tests play.

| excuse | it covered | now |
| --- | --- | --- |
| `has_misled`, and any disk fault | `CatchingUp` for a write beyond a limit, for the rest of the run. With revisions, from the run's start. | Until the node has voted, as the manual says. For a revision, from when it is asked for until the node runs on it. |
| Any node's disk fault | Both marks of a break on every origin's records. | Only the origin's own. Both marks must end once the team has been together, and no single mark lies within a boot. |
| A node's disk fault | Refused reads until the end of the run. | A type that has been read is refused again only until the team has been together. |
| Any node's disk fault | A wait that says "replicated" of a value that its holder lacks. | Only the writer's or the holder's. |
| A neighbour's earlier disk fault | `in_step` beside its deletion. | Only a fault since it had the deletion. |
| 25 violations of a promise | Any other kind behind them. | The first of each rule is listed. |
| The audit: a lost disk | Every list of tasks across it. | Only what no majority had answered, and unnoticed faults until `my_tasks` answers. |
| The audit: an open bug that had been fixed | Last scans that are out of step. | Nothing. |
| The audit: three faults, a clone or a silent restore | A late record without its mark. | Only a missing `follows_break` after an unnoticed fault. |
| The audit: a deletion without a sure version | Any note that is gone in the end. | Somebody must have been told of a deletion that removes it. Reads on the way keep the old bound. |

The simulator now asks for `held` after every step. `rules.md` still said that any fault after damage ends the rule of the last write, which 7ffd640d had changed.

Three rules were too strict at first, and were changed before they were merged:

- A node catches up again whenever a teammate brings more of its lost disk (`contacts` 1 and 38). So the rule waits until the team has been together.
- Both marks can return within a boot, when the reader hears of a further boot of the lost disk (`everything-1152`) or restarts (`crashes` 83). That is an honest "unknown".
- Two cases showed the open bug of missed boots, which a teammate's fault had excused. The checker now objects in words of their own, and the tests allow those in any case, since each change of a frame picks others.
  That is **eased in one case**: a team without any fault used to fail the tests with that known bug. The reader must have had nothing of the origin's last five boots, or a disk fault.

These excuses remain, and are wider than their reasons: a misled node, or one with an unnoticed fault, may refuse reads until the run's end. A wait's "received" for an `all` record is judged only at the end once either disk has failed.

## The swarm's limits of late records

Each sixteenth of a focus allowed up to 150 late records, and the regressions any number. Outside the open cases, the tests' 1,968 seeds had 7 late, in 6 seeds. With other random numbers, 1,547 of them had 14, in 5 seeds, and 5 at most.
A sixteenth now allows 10, or 15 for `networks`, in at most two seeds. The regressions had 19 in all, and a sixteenth of them allows 30.

## A second audit in CI

It has guests, a second radio, deleted prefixes, backups of running nodes, revisions, `"auto"` and fast unicast, in two rounds of about 160 s in all. `--busy` leaves out each rule that rests on a time.
It passed its first 15 runs, nine on CI's seed, at loads of 20 to 55 on 32 cores. Its disks have 32 MiB, since claims on full ones have taken longer than a round may. The first audit keeps the full disks.

## Open scenarios that did not show

Of the open scenarios, 37 did not show their bug on 16cb99f1. `copies-61` has since been cured, and is a regression. Others were played on 7c2bc360 with the seeds that follow their own. **None of them is known to be cured**, so each keeps its row.

| verdict | scenario: runs that showed it, and what to add to its seed |
| --- | --- |
| Still open, and needs that seed | `refused-with-air-to-spare`: 7 of 15, +2. `refused-beside-further-radio`: 3 of 15, +1. `slow-change-after-disk-faults`: 2 of 15, +8. `everything-173126`: 1 of 6, +4. `everything-200074`: 2 of 6, +2. `guests-201094`: 1 of 7, +1. `networks-160007`: 2 of 3, +2. `networks-200079`: 4 of 6, +3. `radios-112001027`: 2 of 6, +1. `slow-radio-passes-for-hops`: 2 of 6, +1. |
| Not shown in 3 to 14 runs, which is too few for a rare fault. It needs a new case. | `detours-111036737`, `disks-211414`, `docks-111003282`, `keys-111019460`, `large-111010208`, `large-111021723`, `networks-250427`, `prefixes-7350350`, `refused-after-flood`, `roles-111036193`, `room-108004261`, `room-150013`, `room-95702208`, `slow-meeting-hides-deletion` |
| Not played on other seeds, as each run takes 12 s or more | `everything-33`, `everything-111008076`, `everything-111023051`, `hops-112003556`, `keys-111043442`, `keys-8901020`, `large-108004445`, `large-112001000`, `messages-111010157`, `messages-95503753`, `radios-111043225`, `roles-111039253` |

The files keep their seeds, since the next change of the scheduler would hide the new ones too. Letting each play more seeds would fail the tests, as four of those runs had other faults. None is traced:

| run | fault |
| --- | --- |
| `everything-173126`, +2 | A release is refused for want of room, on a disk that other files have filled. The simulator allows no such refusal, and the claims' protocol does. |
| `everything-200074`, +1 | A time-sensitive record has a mark without a fault, and the checker does not put that down to missed boots. |
| `large-111021723`, +14 | A wait never ends. |
| `networks-200079`, +2 | A record expires unreplicated beside a neighbour. |

### A second model's check of those

By reading, it found the yard, the rover, the pause, the swarm's limits and the endings stricter, and the marks of missed boots narrow enough. That rule has no test in the checker.

- The slow mesh's margin grew with a regression, so nine runs could have been late by any amount. It is now at most 150. The form with 240 seeds nearly always caught half as many late again, so this one is still weaker there.
- A shaper's single run must have 4 Mbit/s, where it was 5 and then 3.5. The least that was measured is 4.45.

## The newest of several publishers' messages may come twice

`bridge-volatile-misses-second-publisher --busy` failed once in CI, and once before, with `go, slow, stop, stop`. It freezes its subscriber as soon as that has a message, which can be before it has acknowledged that.
The bridge then cannot know that `slow` came before `stop`, and publishes the newest again, as `details.md` has said since 0.8.0.
With the subscriber's acknowledgements dropped by a firewall, this build and 0.8.0 both gave just that sequence, in one run each. With its requests for repair dropped too, both gave `go, stop, slow, stop`, so the repeat is needed.

With `--busy`, the test now lets `slow` and `stop` directly follow themselves, in five messages at most. It still demands all three, in order and ending on the newest, and otherwise each just once.
A second model checked the correction, and had it narrowed to that.

## A fast mesh's first seconds

`a_mesh_that_proves_fast_is_not_flooded_at_once` was expected to fail because `"auto"` was later than a declared rate. On 16cb99f1 that rested on one late record against none in 24 runs, and a change of frames made it one against five.
Over 120 runs the two have 28 and 14, and 16cb99f1 has 11 and 4. The test now plays 144 runs of `"auto"` under the same limit of 120, and is expected to fail its demand for none.

## A writer that is far ahead

Its new test first demanded room for 60,000 bytes, when the margin was a sixteenth of the budget. With a 64th, which is 64 KiB there, it demands 20,000. A model tester noted that this is less strict. The same test of a key type, which has no margin, still fails.

## A further symptom of a team that stays full

After a change in the order of events, the open case `prefixes-7350350` ended with bytes still owed between its full nodes. Its row says that the team stays full, so the case now names that symptom too.
