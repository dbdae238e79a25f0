# The fixes since 0.8.0, and what was measured

0.8.0 is f13f1fa6. Shares are picture / delivered, in percent. All radios are modelled, and all testers are models.

## What they cost

150 teams of `kestrel-short` for 120 s, in release builds on 32 cores, alternately. Each cell has f13f1fa6, and then the new code.

| commit | seed | shares | late, of 1.8 million | urgent p99, ms | a node, % of a core | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| a520d88d | 310100 | 63.1 / 55.7; 63.1 / 55.9 | 0; 0 | 235; 227 | 1.86; 1.88 | 132; 48 |
| | 310300 | 65.2 / 59.7; 65.2 / 59.6 | 0; **57** | 219; 237 | 1.88; 1.93 | 12; 8 |
| | 310500 | 64.0 / 57.4; 64.0 / 57.5 | 0; 0 | 219; 218 | 1.85; 1.88 | 23; 14 |
| 388d4765 | 312100 | 65.7 / 59.6; 66.0 / 59.8 | **4,786**; 0 | 300; 218 | 1.92; 1.91 | 81; 9 |
| | 312300 | 63.5 / 58.0; 63.5 / 57.9 | 0; **44** | 217; 232 | 1.79; 1.85 | 3; 6 |
| | 312500 | 64.5 / 57.9; 64.4 / 57.9 | 0; 0 | 216; 216 | 1.75; 1.82 | 2; 1 |

A node takes up to 4% more processor time, and 0.6 MB more. Both late runs of the new code were on a quiet host, around second 90, and the writes that they name took 455 and 511 ms. [They had no extra syncs to wait for](full-host.md#the-late-runs-near-second-90), and are not traced further.
388d4765 still has [the slow clocks' design](slow-clocks.md), which was then taken out.

Whole shifts in the simulator, on seed 311001, with f13f1fa6 and 388d4765: `kestrel` 90.2 / 80.5 and 90.1 / 80.5, `patchy` 96.0 / 97.2 with both, `tube` 79.4 / 46.6 and 79.5 / 46.5. None was late, and no promise broke.

### With the work on speed

The same, with f13f1fa6 and then 5c030ed7. Both have the scenario of f13f1fa6, whose rate is declared.

| seed | shares | late, of 1.8 million | urgent p99; the slowest, ms | claims' p99, s | a node, % of a core | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 440000 | 63.6 / 56.8; 64.2 / 57.5 | **1,472**; 0 | 295, 75,726; 217, 378 | 1.45; 0.96 | 1.91; 1.71 | 125; 4 |
| 440300 | 65.1 / 59.6; 65.0 / 59.7 | **12**; 0 | 222, 550; 220, 388 | 0.97; 1.08 | 1.89; 1.79 | 17; 32 |
| 440600 | 64.0 / 58.6; 64.1 / 58.7 | **158**; 0 | 228, 711; 218, 426 | 1.05; 1.13 | 1.88; 1.74 | 31; 5 |

A node takes 0.92 of the processor time, and 1.2 MB more. The new code had the quieter host in two of the pairs. [200 teams and `fleet`](full-host.md) still have late records.

### With the later fixes

The same, with f13f1fa6 and then 852065e5.

| seed | shares | late, of 1.8 million | urgent p99; the slowest, ms | claims' p99, s | a node, % of a core | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 540000 | 64.5 / 57.1; 64.6 / 57.1 | 1; 0 | 224, 550; 217, 470 | 1.2; 1.1 | 1.83; 1.67 | 24; 2 |
| 540300 | 65.0 / 59.6; 65.0 / 59.7 | 0; **163** | 217, 398; 218, 774 | 0.9; 1.1 | 1.82; 1.66 | 2; 1 |
| 540600 | 63.5 / 57.4; 63.5 / 57.4 | 0; 0 | 218, 481; 217, 438 | 1.1; 1.0 | 1.78; 1.70 | 4; 3 |

A node still takes 0.92 of the processor time, and 1.2 MB more. Of the 163, 94 fell in the host's second 15, when it was 75% busy and withheld next to nothing. They are not traced.
[The regressions of the work on speed](regressions-of-speed.md) have their own page.

### Whole shifts on `"auto"`

Seeds 450001 to 450003, with f13f1fa6 and then 47f7f77a. Shares are means.

| shift | shares | late in each run | urgent p99 of 47f7f77a, ms |
| --- | --- | --- | --- |
| `kestrel` | 89.7 / 76.9; 90.3 / 78.4 | 9, 1, 3; none of 8.97 million | 221 |
| `patchy` | 93.7 / 88.3; 95.9 / 95.8 | 0, 3, 1; none of 9.23 million | 213 |
| `tube` | 76.6 / 37.1; 79.2 / 45.6 | None with either, of 5.36 million | 211 |

The slowest delivery of 47f7f77a took 411 ms, and no promise broke. Of `kestrel`'s usable air, useful bulk rose from 63.1 to 64.3%, and idle time fell from 3.3 to 2.3%.

## Worse than 0.8.0

The named bugs have since been mended: see [rounds-wait-for-room.md](rounds-wait-for-room.md) and [the test's correction](test-corrections.md#a-first-log-that-is-shown-a-made-up-floor).

- Renewing held tasks at every reboot ends a shared fencing number, which is a wrong answer. But it can take down a node whose disk is full or far below its budget, or that 0.8.0 has filled with names. Three tests show that. A renewal should wait for room.
- A lone voter or a relay that has once lost its disk doubts its settings again at each start.
- `disks-9106043` and `disks-9100009`, and the costs in the changelog.

## Checks

- The swarm played 2,376 new seeds of 19 foci on 388d4765. Sixteen were only late. Of the other seven, two are the gap of `copies-64`, two are `disks-9100009`'s, one is `disks-9106043`, and one a slow change that f13f1fa6 has too.
  In the last, 9105039, a wait never ended. That no longer shows, and is not traced.
- A record check of 0.8.0 played 393 teams on real processes, and found six bugs and no loss.
- One of the fixes played 104 teams on 63e769f8, 197 on a8c833f0 and 192 on 388d4765. It found one incomplete fix, which was mended, and no double grant, repeat or expired delivery. None ran after the slow clocks' design was taken out.
- Not built: a simulator that looks at the disks at each confirmation, calls `held()`, or changes `keep` and budgets in a revision. Scripts ran once to three times, not ten.
- Of part D of the checks' gaps, open scenarios can now fail, and CI runs every deep search and seeds of every focus. The audit in CI, and the checkers' excuses, are as before.

## Leads that nobody has traced

- After an upgrade from 0.5.0 with a budget, exports put long-lived alerts out of order. Replicated alerts of a disk that was lost under 0.6.0 never reached a newcomer, with no gap. Time-sensitive values stayed missing after a disk fault and an upgrade.
- A given-up batch with a time-sensitive record took effect after a later empty batch. No `follows_break` came after an unannounced image. The newest alerts had `is_late` after two restores and a pause.
- A wait said "lost" after "received", for a deleted value. One far `wait_received` had no answer for 35 s. Status counts conflicts that `scan` withholds.
- `put --received-by TYPO` saves the record and exits with 1. Four C subscribers that poll can cut off each other's 12 MB records. Python's `call(timeout=inf)` waits only for the expiry.
- On a blank disk the bridge refuses a newcomer in `[namespaces]`. Its `write_all` may drop a batch whose first message is too large, if the node dies then.
- A node that hears only of a retirement still prunes, and a full carrier drops vouched bytes without passing the gate. Removing `log/` probably forgets `"always"`. A first `team apply` replaces a robot's own budget.
- An overtaken export leaves out rewritten `latest` keys, with exit status 3 and no gap line.
- After a reboot with 1,000 tasks, `claim_any` can give up behind the renewals. Abandoned uploads are evicted even where that cannot help.
- Commands over several one-way links once failed for 20 s. A caught-up node once went back to catching up beside a restored teammate.
- An observer behind a relay got neither four pruned records nor their gap within 37 s. One value's expiry was 1.8 s too long. A node whose log injected device errors had made unreadable lacked confirmed alerts.
- A lone voter's doubt can last until an absent member returns. Without a journal, two power cuts damaged a checkpoint and a segment while another program wrote.
- Refilling a wiped holder of 4,000 names once took 42 s, where 0.8.0 took 8 s. No test covers `drop_bloated_copy`.

## The hard cases

Simulated, on seeds 451001 to 451003, which nobody had tuned to. Cells are mean shares, and each run's late deliveries. The short shifts use `"auto"` on both sides.

| work | f13f1fa6 | 47f7f77a | goal | met |
| --- | --- | --- | --- | --- |
| `kestrel-short`, fsync of 5 ms | 74.5 / 66.9; 0, 0, 0 | 74.5 / 68.2; 0, 0, 0 | No loss | Yes |
| At 150 ms | 67.8 / 46.5; 66, 27, 28 | 74.4 / 68.7; **13, 0, 1** | As at 5 ms; none late | The shares |
| At 300 ms | 67.8 / 47.0; 14,234, 15,235, 19,269 | 73.5 / 67.4; 433, 234, 326 | Within a point; no pose late | The shares |
| `patchy-short` at 300 ms | 74.9 / 49.6; 14,216, 15,337, 14,856 | 86.4 / 84.7; 211, 193, 169 | The same | Poses are late |
| `air-flooded-mesh` | 31.7 / 5.6; 203, 107, 251 | 66.7 / 64.9; 0, **13**, 0 | 60 / 50; none late | The shares |
| `air-hidden-yard` | 49.8 / 14.4; 0, 0, 0 | 51.3 / 20.2; 0, 0, 0 | 31 delivered | No |
| `air-faint-pit` | 36.6 / 18.1; 3, 3, 0 | 42.9 / 26.0; 2, 1, 2 | 30; a tenth as many late | No |
| `crowd` | 60.9 / 39.6; 0, 0, 1 | 63.3 / 45.2; **1, 1, 2** | 44; none late | The share |
| `all-total-32` | 74.8 / 74.1; 0, 1, 0 | 77.7 / 82.3; 0, 0, 0 | 82 | Yes |

`crowd` has more late records than before on these seeds, and fewer on 801 to 803. The 14 at 150 ms are not traced. What stands in the way is in [unsaved-values](unsaved-values.md), [floods](floods.md), [hidden-pipes](hidden-pipes.md),
[auto-evidence](auto-evidence.md) and [full-host](full-host.md). A model tester found scenarios on which that code is worse than f13f1fa6. [Most have since been cured](regressions-of-speed.md), as has the next paragraph.

**The work on hidden nodes is a close call.** Over 260 teams that a model tester drew, it raises the share from 17.9 to 18.9%, and the late records from 107 to 138. It stayed for its gains in the yard and the pit, and [those late records have since been cured](regressions-of-speed.md).
On real UDP, a radio that had become faster went unused for 40 s in one of seven runs, and in none of nine with 0.8.0. `a_slow_mesh_is_no_later_at_a_measured_rate` passes by a margin that any change of frames can take.

**Checks of the work on speed.** The swarm played 270 new seeds of nine foci on 47f7f77a. Four were late, and none had another violation. A record check played 221 teams on real processes, from ba5525c8 to a28c0154, a third of them with slow fsyncs.
It found [one bug](bugs/log/write-error-at-new-segment-keeps-node-down.md). The last mends of the scheduler came after it, and had about twenty minutes of a tester.

**Not traced there.** On seeds 431019 and 430194 a wait said "lost" after "received", behind two or three disk faults. On 430192 an open subscription never got a wanted value that replays gave, while its writer was away.
430057, 430064 and 430186 ended out of step or behind, and one run of 31 with `--from-now` failed. In 7 of 35 runs a node stayed down while another program kept filling its disk, as 0.8.0 does.
An overloaded run of 200 teams had 44 `service` violations that nobody read.

Those have since been traced. Two were bugs, 430194 and 430064, and the checker was wrong in the others.

## Checks of the later fixes

These are the fixes after 16cb99f1, whose CI had failed once on [a full disk](bugs/room/program-takes-room-of-start.md). Three testers took that commit for an hour, and six more took the fixes.

- **The work on speed.** Unsaved values passed 656 real power cuts but for one rare wrong answer, now fixed. Finding a mesh failed: plain radios with jitter passed for one. That is cured for jitter on the air, and open for jitter before the radio.
- **Fixes that were taken out,** as they did more harm than their bugs: [an observer's recall](bugs/room/copies-64.md), the bridge's second write behind a deletion, and 100,000 marks in a named cursor.
- **The record check** played 331 teams from 16cb99f1 to 0ae941c9, and found six bugs that 0.8.0 has too. Then it played 35 on 5412aafc, 82 on d2d4b7cd and 11 on 0c9d0660, and found one more. In those, no confirmed bulk record was lost or given twice, and no task was granted twice.
  Its rig is now `tests/record`. It missed 4 of 59 records that were spoiled on purpose. Only the last 11 teams had the mends of file states, of file ids and of a writer that is far ahead.
- **The swarm** played 936 new seeds of 13 foci on 171d7aa2: twelve were only late, one had the gap of `copies-64`, and [two are new](bugs/waits/two-finds-of-the-swarm.md). Of 624 on 6ee5257e, four were only late, and four have the symptoms of open rows.

**Leads that nobody has traced**

- With 4 MiB, a node kept none of a mission-critical type's newest records in two random teams. A partly received record was given up hole by hole, for over 100 s. `rille key change` waits without a word for a paused node.
- In a team that had grown to eight, `held()` once said `CatchingUp` 31 s after the last fault.
- In 5 of 23 random upgrades from 0.8.0, and 4 of 9 from earlier releases, something differed afterwards. Those look like pruning, withheld time-sensitive records and `held()` catching up. Nobody has upgraded during a key change or an addition, or with real power cuts.
- In 2 of 5 runs, replicated alerts were withheld after their holder's power cut, until their writer returned. One drawn team of hidden nodes had no delivery for 2 s. A load of file names once gave an older file, probably by an error of its checker.
- Seed 200081 of `networks-200079` has a record that expires unreplicated beside a neighbour. The simulator allows no `DiskFull` for a call about a task, though a full disk now gives that.
- A read-only time-sensitive `all` type takes any key that begins with `reply/`. The manual says so.
