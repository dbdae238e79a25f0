# Versions with a counter, in place of pacing

This replaces the pacing of busy keys, which the entries on `busy-key-beats-later-write` and `fast-type-beats-later-write` describe.

## The problem

A version counted milliseconds and writes in one number. So a key that was written over 1,000 times a second ran ahead of the clock, and beat later writes.
Version 0.5.0 held back the answers until the clock had caught up. That took 185 lines, saved leads, three kinds of refusal, and a second way to number the
records of types with a high `max_rate`. Two cases were left. A write on top of a teammate's unanswered burst took over its lead. And three nodes that shared a
time-sensitive key drove it over 10 s ahead in 20 s.

## The choice

A version is the epoch × 2^53, plus the milliseconds × 1,024, plus a counter. Those three nodes now end under 5 ms ahead. A batch that writes one key 32,768 times
is answered at its commit, not after 33 s, and leads by 32 ms.

| option | why not |
| --- | --- |
| A counter of 12 bits | Versions of epoch 0 would pass 2^53 in 2039, and so not fit a double. |
| Versions up to 2^64, for 1,023 epochs | Programs store versions in SQL's signed integers. There are 511 epochs, where there were 4,095. |
| Rewrite stored versions | Tokens and floors have them too. An old version is below every new one of its epoch and time, which is all that is needed. |
| The counter beside the time, in a record's head | A head that changes its length shifts the payload against the base of its delta. So it follows the payload, and only if it is not 0. |
| Round a heard version up to the next millisecond, so that the counter stays 0 | Two nodes that answer each other within a millisecond would run ahead. |

## What it costs

- A bulk `latest` record has 2 more bytes on the disk and on the air. So has a time-sensitive one whose node follows a faster clock than its own, or writes twice in a millisecond.
- After any disk fault, versions pass 2^53. Before, that took 1,024 faults.
- A key that is written over a million times a second still runs ahead, and nothing holds it back any more.
- Old versions all seem to be of epoch 0. Only the rewriting of a fresh value (`store/values/hold/fresh`) can be misled by that, if two more faults from before the upgrade are still unsettled.
