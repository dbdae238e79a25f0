# Where a crowd's air goes

This is `rille sim` on seeds 170101 to 170103, before and after the work on [meetings](crowd-meetings.md), [long rounds](long-rounds.md) and [parity](parity.md). Shares are picture / delivered, in percent.

| | before | late | after | on each seed, delivered | late | goal |
| --- | --- | --- | --- | --- | --- | --- |
| `throng` | 55.1 / 35.8 | 82 of 3.3 million | 78.6 / 83.5 | 85, 75, 90 | 0 | 82 / 90 |
| `all-each-16` | 57.1 / 34.5 | 1 of 433,000 | 59.9 / 42.3 | 43, 40, 44 | 0 | 62 / 48 |
| `platoon` | 43.6 / 8.4 | 0 of 28,611 | 59.6 / 29.9 | 30, 29, 31 | 0 | 61 / 35 |

All three goals are missed, and `jitter` was not worked on. On seed 171001, Kestrel's three short shifts have no late record, and deliver the same or up to 1.6 points more.

| ms | pose: median, slowest 1% | connected claim: p95 |
| --- | --- | --- |
| `throng` | 88, 273 to 89, 198 | 1,570 to 1,240 |
| `all-each-16` | 81, 247 to 92, 203 | 600 to 530 |
| `platoon` | 75, 254 to 60, **309** | 5,140 to 3,710, where the goal is 3,000 |

## The account

The rows are the report's. Its time-sensitive bytes and its feedback are divided as in a trace of a part of the first seed.

| % of the usable time | `throng` before | after | limit | `platoon` before | after | limit |
| --- | --- | --- | --- | --- | --- | --- |
| Useful bulk | 13.5 | 25.4 | 59 | 15.0 | 28.4 | 76 |
| Bulk that was lost, or that a listener had | 3.6 | 6.4 | 7 | 5.6 | 12.9 | 12 |
| The radio's cost for each frame | 23.8 | 18.7 | 16 | 6.6 | 5.8 | 2 |
| Headers, seals and labels | 16.8 | 12.8 | 8 | 19.9 | 18.1 | 6 |
| Poses and warnings, first copies | 15.5 | 11.0 | 9 | 1.2 | 1.3 | 1 |
| Their tries and help | 5.7 | 0.2 | | 4.8 | 3.8 | 1 |
| Their parities | | 10.7 | 1 | | | |
| Their copies for far nodes | | | | 2.6 | 3.0 | 2 |
| Their acknowledgements | 10.8 | 1.8 | 0 | 4.6 | 3.9 | 0 |
| Summaries, tables and other feedback | 8.5 | 8.3 | 0 | 15.2 | 14.7 | 0 |
| Idle | 1.7 | 4.6 | 0 | 24.4 | 8.0 | 0 |

The limits are arithmetic, with free feedback, and one repair for each loss. In `throng` each of 30 writers sends a frame with 56 bytes of pose every 150 ms, and bulk rides in those. `platoon` has only full frames.
All of `throng`'s maps need about 30% of the air, so it is within a fifth of what it can use. `platoon` is 2.7 times below its limit, but had only 65 / 42 without any poses in an earlier study.

## What stands in the way

- **`throng`.** Parities are ten times what the losses need, since each loss must be solved within 150 ms. Of the maps, each of 30 origins has one unfinished at the end, and the first seconds go to the meeting.
- **`platoon`.** Feedback and headers take 37%. Frames are still 152 a second, of which a fifth are new poses and tries outside the slots. Short headers need a session with the whole team, which a spread one never has.
  Each outage ends the calm, and guards then idle the air for a second or two.
- **The last records** are those of a first meeting: of 50 seeds in which 32 nodes start together, 14 had any late, and 29 in all. Before, each seed had about 30.
