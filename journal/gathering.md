# Reading frames by the clock

A node's wake-ups find the caches cold, so several frames cost little more than one. [Four forms](hundred-fifty-teams.md#gathering-frames-built-and-left-out) of a rule had been built and left out: they cost `lossy` and `alarms` some of their picture,
and one warning was late. This is the fifth. **It did not pass, and is not in 0.8.0:** it costs Kestrel some of its picture, which may not get worse. `patches/gathering.patch` keeps it for the record.

## What changed

| change | why |
| --- | --- |
| None for 3 s after a large time-sensitive record, and senders no longer try earlier | In `alarms` the earlier tries had taken 0.7% of the air. The retransmissions now know nothing of gathering. |
| None where a try fails again in 19% of cases, or a link loses 30% | That leaves out `lossy`. |
| None where frames take over 100 ms | In `jitter` claims had taken 60 ms longer, and 182 ms at p99. |
| Only a node with an open call watches during a claim. The others read once more, in time to answer in their next frame. | Every node answers each claim, so all had been watching for much of their time in range. |
| Overheard bytes count as sent at their arrival | I took the later date for the cause of more duplicates. They fell in `backlog`, but the goodput hardly rose. |

The first large record after 3 s can still lose its last tries to the wait, if its listener has heard no part of it for 435 ms and yet hears its writer. By my estimate that makes it late once in 10^8.7, and not once in 10^10.

The late warning could not be traced, since the third form is gone. `alarms` has such records without gathering too: with seed 170003, 6b5e05c5 delivers one after 520 ms.

## What it costs

On the simulator, against the same program without it. The first row is from before the last two changes to the rule, on slow frames and overheard bytes.

| scenario | seeds | `picture_share` | goodput | urgent p99, ms | connected claims p50, p99, ms |
| --- | --- | --- | --- | --- | --- |
| `kestrel-short`, 120 s | 96 | −0.0007 ± 0.0004 | −0.4% | +15 | +34, +55 |
| The same, in the last form | 96 | −0.0017 ± 0.0005 | −0.6% | +15 | +18, +32 |
| `backlog`, 60 s | 8 | 0 | −0.5% | +15 | +19, +50 |
| `fading` | 8 | −0.0001 | −0.4% | +15 | +34, +97 |
| `casualty` | 8 | +0.0014 | | +20 | +54, +48 |
| `chatter` | 8 | −0.0015 | | +9 | |

In the form before, `tube-short`, `patchy-short` and `faint` were the same to the digit. `lossy` and `alarms` had the same p99, and pictures of −0.002 and 0.000 on 8 seeds. No run had a further late record.
An independent test drew 45 teams, and found none either where there had been none. A team of 12 on 700 kbps that is late anyway went from 122 to 168 late on five seeds, and at a lower load from 113 to 90 on eight.

With 150 teams on real processes, a main thread took 1.20% of a core for 1.41%, and woke 59 times a second for 86. Those are single runs of 45 s on different seeds, with the throttle off.

## What is left

The lost half percent of goodput is not traced. In `backlog` there are 1% more frames, so they are shorter. A node may start late in a slot that a bid in an unread frame has given it, and pauses for a queue count from the reading.
A gap of 25 ms was not tried. The patch was not compiled after its last rebase, which brought pipes.
