# The simulator restarts nodes under their programs, and checks living records

## The problem
0.5.0 passed tens of thousands of swarm seeds, and testers on real processes still found losses that need no disk fault. The simulator could not show them:

- Every end of a boot was a power cut, which took the program and the clock with it. No write ever waited for its node.
- A node's first boot had no name for its clock, so its records never survived a restart. Nothing had noticed, since nothing demanded them.
- No time-sensitive record lived over 30 s, and the checker excused any gap once its origin or reader had been absent.
- The checker allowed a time-sensitive version to rise, because the core did that.
- Waits were made only at the receipt and only for founders, and any disk fault excused their answers.

## The choice
| part | what it is |
| --- | --- |
| The fault `restart` | The process dies, with its commit done or not. Host, page cache, clock and program stay. One write of each type waits, and is dated back by its wait and an eighth, as the daemon does. |
| The focus `restarts` | Records that live for hours, up to 16 boots a node, lines and hubs, new disks with wrong clocks, and a last burst of bulk. |
| `promises/living.rs` | A record is owed while some clock can date it. `docs/reference/report.md` has the rule. |
| `wait-again` | Late waits, for each recipient, newcomers too. |
| `swarm/skipped.rs` | The history in which a node skips a write for a successor that it never gets. |

A focus of its own leaves the other seeds' cases as they were, and could land before the fixes without a switch.

## What it catches on 0.5.0's core
The core was that of c0373c2d, with files moved. Each focus played seeds 1 to 2,000. A seed can count in several rows.

| family | focus | seeds | first seeds |
| --- | --- | --- | --- |
| A living record or value is lost, skipped, or replaced by a gap, after restarts or a new disk | `restarts` | 74, of which 18 have no changed version | 41, 154, 330 |
| A version changes after its receipt, or a value is written again after it was sent | `restarts` | 74 | 18, 26, 36 |
| The same | `disks` | 85 | 13, 20, 25 |
| A record is lost in a power cut, though a teammate's clock could date it | `restarts` | 106 | 9, 12, 16 |
| Old boots choke a burst of bulk | `restarts` | 18 | 95, 117, 278 |
| Neighbours differ on a skipped write after 45 s of quiet | `contacts` | 6 | 147, 619, 823 |
| `in_step` beside a neighbour that has had the deletion for 16 s | `contacts` | 73 | 110, 136, 147 |
| A wait is true for a value that the named node does not read | `contacts` | 1 | 1562 |

In all, 213 seeds of `restarts` failed, 86 of `disks` and 77 of `contacts`. In no seed was the first objection to a record out of order.
The wrong wait for an `all` record needs a change of `to`, which no scenario can state. `a_record_that_was_pruned_without_a_recipient_is_not_replicated_once_its_origin_has_lost_its_disk`
makes that change by hand, and the checker objects there on 0.5.0. It shows only if a whole run was pruned.

## What failed, and wrong guesses
- **58 of the first 300 seeds had a needless gap.** Nearly all were the nameless first clock. With the name, 10 of 1,000 did.
- **A check of bulk's rate in every calm scenario** was given up for the fault `caught-up`, whose time the draw sets. Even that needed a control without faults:
  eight nodes on 250 kbps took up to 37 s for the burst with no restart at all, so they now get 1 Mbps. The slowest other control of 239 took 12 s, against the limit of 25.
- **Judging a wait by what the named node's subscription has given** objected in 3 of 2,000 seeds once an origin's disk fault no longer excused it. All three were false:
  the node held the value, and its subscription was still waiting. The simulator now reads that node at the instant of the answer, so such a case runs on one thread.
- **The older check of that kind** had the same flaw without any disk fault, in seed 60000060 of the default focus at 17ed739b. The trace showed the value fsynced and entered before the wait ended.
  The subscriber got it one commit later, and that fsync took 4.9 s. The checker now allows the scenario's slowest fsync, which is 5 ms in most.
- **`in_step` as "level with some peer since the boot"** never failed in 1,000 seeds. The wrong answer is a flag that stays true afterwards, so the check is now against a lasting neighbour.
- **Comparing all contact cases after 45 s** objected in three more seeds on 0.5.0, and still did after the fix. Where that was traced, a backlog was still crossing at 100 kbps.
  Only the skipped write, which leaves no such backlog, is held to 45 s. The others keep their two minutes.
- **The skipped deletion with three nodes** never happened. A writer sends a deletion that it has replaced until a teammate has the successor, so it takes a fourth node.

## New seeds on the way to 0.6.0
Each range was played once, on the newest core of the time, so the totals span several builds. "Wrong" is any violation but lateness.

| focus | first range, at 17ed739b | wrong, late | last range | wrong, late | all new seeds | wrong, late |
| --- | --- | --- | --- | --- | --- | --- |
| default | 60000001..60000300 | 1, 3 | 61013001..61013300, at fc000ed1 | 0, 7 | 3,000 | 3, 47 |
| `disks` | 60000001..60002000 | 0, 2 | 61012001..61012600, at a7234792 | 0, 1 | 6,800 | 3, 15 |
| `contacts` | 60000001..60001000 | 0, 0 | 61012001..61012500, at a7234792 | 1, 0 | 4,500 | 1, 0 |
| `room` | 60000001..60000200 | 0, 0 | 61012001..61012200, at fc000ed1 | 0, 0 | 2,000 | 0, 0 |
| `restarts` | 1..1000, before its fixes and not in the total | 68, 0 | 62000001..62000300, at b8dd29a1 | 0, 1 | 1,500 | 2, 6 |

That is short of 10,000 default seeds and 5,000 of each other focus, on one build and with nothing wrong. The busy machine played about 100 default seeds a minute.
The `disks` ranges until a7234792 had no restarts yet. Four more ranges from 62000001 were cut off by a time limit, and have no result.

| seed | what | outcome |
| --- | --- | --- |
| default 60000060 | A wait seemed wrong on a slow disk. | The checker's mistake, above. |
| default 61003101, 61011283 | A write is refused with air to spare. | Open. It has the symptom of `refused-with-air-to-spare`, and was not traced. |
| `disks` 61004367 | A token without marks got no gap after damage. | Fixed by 9232b4bd. |
| `disks` 61011438, 61011456 | A wait never ended. It kept asking about a successor that had since been lost. | Fixed: the question is dropped once the current value is lower. Both are in `regressions`. |
| `contacts` 61012044 | A newcomer's record waits 98 s at a neighbour. | The simulator's fault. It reopened a node for a newcomer without the commit that had the new roster, which the daemon waits for. The change then needed an absent voter, while the simulated newcomer ran already. 4 of 40 seeds showed it, and now none of 100. |
| `restarts` 61010197 | A record seemed skipped. | The checker had forgotten a gap for a write without a receipt. |
| `restarts` 61011219 | A teammate does not pass on living records whose origin has lost power. | Open, not traced: `living-copy-is-not-relayed`. |
