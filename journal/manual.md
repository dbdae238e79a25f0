# The manual of 0.8.0

**The problem.** `docs/` had 62,300 words. A model that wrote one rover as a trial read 12,000 of them on ten pages, and still needed the source for the fields of `Task` and `Record`.
The promises, their assumptions and their fine print shared one page of 2,900 words. The known issues were two tables of 43 and 38 rows, in the order in which they were found.

**The choice.** `docs/` has what a user acts on. Formats, mechanisms and rare cases lie beside their crate, where a change of the code meets them.

## Words

These are by `wc -w` over `docs/**/*.md`, which counts the bars of tables too.

| part | before | after |
| --- | --- | --- |
| Guides | 11,870 | 11,619 |
| Operating | 6,274 | 5,271 |
| Reference | 18,361 | 14,488 |
| Internals | 22,523 | 2,076 |
| Known issues | 3,303 | 4,422 |
| **The manual** | **62,331** | **37,876** |
| Pages beside the crates | 3,750 | 35,606 |

The aim was 35,000, and is missed. **Nearly all of the fall is text that moved.** By estimate, 27,000 words moved, 1,000 were cut, and 6,500 are new, mostly in the crates' own pages.
Most sentences state a limit or a case that a test holds, so they could only move.
What was cut was said twice: the calls about tasks, the order of pruning, the settings for networks, and the edits by hand that a revision now makes.

After the cuts, a script listed each old sentence with under 40% of its three-word phrases left anywhere. Of about 100, most were reworded. Eight had facts that still held, and were put back.

| tried or weighed | result |
| --- | --- |
| Denser sentences | Not done. The manual was already too dense for a newcomer. The seven promises got longer, as paragraphs in place of table cells. |
| Generating the known issues from the tests' headers | Not done. Nearly a fifth of the rows have no test, and the headers are not in a user's words. |
| Leaving the tables of keys and calls to `--help` and the `.proto` | Not done. It would reach the aim, and leave no page on which to look a key up. |

`guide/rover.md` is new, and with `guide/first-team.md` has 1,200 words. Its code is tested from the page. No newcomer has tried it.

## Does the architecture page lead to the code?

A second model read only that page, and named the crate and module for ten changes, given their commit subjects. The changes were taken at even steps from the 125 commits since 0.7.0 that touch one to eight source files.
A mere rename or test gave way to the next commit. A first guess is right if the commit changed that place. The scoring is model-labelled.

| reading | crate | module |
| --- | --- | --- |
| The first page | 9 of 10 | 6 of 10 |
| The mended page, with ten other changes | 5 of 10 | 4 of 10 |

**The aim of ten in ten is missed.** In the first reading, the reader had seen some file names that bear on two of the changes.

| commit | guess | place | what the page says now |
| --- | --- | --- | --- |
| efcec003 | `urgent/addressed` | `link/scheduler/unicast`, `urgent/hubs` | Retries without broadcast are the scheduler's, and what a hub is. |
| 0432c32e | `urgent/repeat` | `link/scheduler/unicast` | The same. |
| cbc12eab | `daemon/revisions` | `daemon/api` | The API words the errors. |
| 05e3f513 | `link/scheduler/gauge` | `link/scheduler/pipes` | Pipes probe their own links. |
| 062d0e6a | `urgent/hold` | `store/values/hold` | There are two holds. |
| fd4d5d98 | `log/lease` | `store/values/bound` | What the bound is. |
| b719f000 | `bulk/recovery` | `bulk/summary`, `send`, `values` | What a hole is. |
| 2d3687bc | `daemon/link` | `link/all` | `link` knows interfaces too. |
| 9a10400e, 9cb70ff5 | `core/subscription`, `bulk/values` | `check/promises` | Little. Their subjects do not say that they change the checker. |

The first four rows are from the first reading. The others were mended after the second, and the page was not read again.
The misses show more about the code than about the page: *hold*, *lease*, *probe* and *link* each name things in two crates, and retransmission is split between `urgent` and the scheduler.
