# A lone sender

## The problem
One of eight nodes had a backlog for a lander, on 20 Mbps with 10% loss. It got 13% of the rate, and the air was idle for 80% of the time. Two nodes alone got 63%, and eight without loss 71%.

A survey looks at a listener's first ten holes or so, and then stops. With more than two neighbours a lost frame also waits for the other listeners' summaries, so that one mix can
repair for them all. Ten such losses hid all new bytes: a window of a hundred frames for each repair time, whatever the rate.

## What was tried
Goodput in percent of the rate, over 30 s of seed 1.

| design | one sender, 1 Mbps | 20 Mbps | six senders, 20 Mbps |
| --- | --- | --- | --- |
| As it was | 50 | 13 | 54 |
| New losses do not end the search, nor do young holes that are another node's duty | 65 | 35 | not run |
| A sole source does its own repairs | 29 | 14 | 54 |
| Both | 72 | 61 | 62 |
| Both, without the rule for other nodes' holes | 72 | 61 | 64 |
| **And the sole source goes first only with lost frames** | **72** | **59** | **63** |

The first change alone left half of the air idle. Seven holders each bid for a few repairs, and a cell of a fast radio holds 15 frames.
The second alone is worse than nothing, since all the waiting losses are then the sender's own.

Where it also went first with all that an emptied node lacked, that node took 29 s to catch up in a test that allows 27.

A deeper search in proportion to the rate was not built. It would cost hundreds of offers for each frame on a clean gigabit link.
