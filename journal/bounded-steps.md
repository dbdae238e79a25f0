# No step may grow with the data

## The problem

One thread serves the radio and the applications, so a warning waits for whatever step is running. Testers had found such steps one by one, each with
a timed script on real processes: [a filled hole](bugs/values/filled-hole-freezes-node.md), many waits, many held keys, a relay with 70,000 living keys.
A timed test needs a million keys to show anything, and then passes or fails with the host.

## Options

| option | verdict |
| --- | --- |
| Time each step in the simulator | Used once, to find the steps below. On a busy host a step of 3 units showed as 3.6 ms. |
| Count instructions or allocations | The virtual machine has no counters, and a sweep allocates nothing. |
| A counter that is passed to each loop | It would be in every signature, and a new loop would forget it. |
| A counter for the thread, in the table, the log's reads and the iterators over living records | Chosen. A new loop over those is counted without knowing. |

Wherever invariants are checked, the simulator panics if a frame, a timer or either end of a commit takes 30,000 units. The largest step that is meant is entering 4,096 values, at 14,500.

## What was found

Three nodes in a line at 20 Mbps, with 50,000 records or keys. Development build, load about 60, single runs.

| step | before | after | change |
| --- | --- | --- | --- |
| The sweep of living records, twice a second | 10 ms, 100,000 units | 3 ms, 13,000 at most | Posts are dropped from a list by their ends. Maps by key are swept 4,096 entries at a time, and twice as fast as they grow. |
| A neighbour asks whether it is level, and later becomes so | 18 ms, then 48 ms | 9 ms a frame | The values are noted and checked in pages. |
| A part of a stream behind a hole | A pass over all that wait, 13% of that run | | Only the dead range is visited. |
| Freeing superseded values | All in one tick | 2,048 in a step | `node/tidy`. Found by reading. |
| Waits behind a lost record | 61 MB read for one frame | One record | Each read the first record after the void, however large. The run now remembers its start. The limit found this in an old case of the swarm. I first blamed reading ahead, and two changes of that made it worse. |

Sweeping posts in turn like keys was not built. Their memory counts against writes until they are dropped, so a full type would refuse writes for a minute too long.

`Feed::dead_around` was counted at first, and broke the limit in one swarm seed of 78, with 34,581 units in 0.4 ms. It passes only the parts that
have died since the last sweep, so it grows with the rate, and is no longer counted.

## Held values

Copying them into a new epoch listed the whole table for each 2,048 copies: 0.12 s with 50,000. It now goes round the table, 4,096 entries in a step, with a commit between steps.
The hold ends after a lap that finds nothing. Reading the held runs would have skipped teammates' entries, but misses the values behind a damaged place. Copies are in the order of their versions only within a step.

## Survivors

Dating them after a power cut published all in one step: 0.11 to 0.19 s with 50,000. `urgent/revival` now reads or publishes 4,096 in a step, every 8 ms, so a few still take one step.
A stream's own new records wait for the last step, since they must follow its survivors. Other types no longer wait.

Its test found three more passes. A question about being level went over every floor that had no value (46,000 units). Each frame went over the parts that had been taken back, and the next sweep over every new key.
The first was traced with a debugger, after the other two had been guessed from reading and changed no count.

## What still grows

- A feed's parts lie in one array. Its sweep takes about 0.4 ms, and a frame that fills a hole in its middle took up to 18 ms. A type's 64 MiB bound both.
- The calls of applications are not checked. Status, the list of tasks and the start of a subscription pass over all that they are about.
