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
