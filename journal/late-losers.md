# Reporting the time-sensitive write that loses to a lead

This adds to [conflicts.md](conflicts.md). It ends the two cases that [the brief value's lead](bugs/time-sensitive/restart-gives-brief-value-a-lead.md) and
[the sleeper](bugs/time-sensitive/sleeper-loses-after-clock-glitch.md) had left.

## The problem

A time-sensitive version can be ahead of the time of its writing, by an amount that other writers do not share. An earlier write then won, and nothing said so.

1. After a power cut a brief type starts at the ceiling, up to 4 s ahead. A second restart passes that on to long-lived types.
2. The team follows a fast clock, and a sleeper cannot tell how far that has moved.

In each the writer cannot know the right version. But "the last write wins, or reads report it" can still be kept, because the *reader* can know: every value has a measured age (P5), which no wall clock touches.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Wait until the kernel has run for 4 s | It breaks P6, which holds from a second after power returns. It does nothing for the second case. |
| A ceiling 1 s ahead, and wait for that | A listener commits four times as often, and a pose waits on any disk whose commit takes 250 ms. |
| Leads for single keys only, as bulk types have | A fast writer's every pose then needs its key's ceiling raised, which is a commit at each listener. |
| Each value carries its writer's wall clock | Three more bytes in most of Kestrel's poses, whose clocks are 35 s apart. It tells nothing while a clock is wrong. |
| Compare ages alone | A survivor's age is noted to a 64th of its `expiry`. With right clocks, any restart would make conflicts of replies within that time. |
| **The version where it agrees with the age, and otherwise the age** | Chosen. |

## What is built

`urgent/written` gives each value a time or two bounds, on the reader's clock. A loser that may be over 40 ms later than the winner is the key's conflict.

| the value | its time |
| --- | --- |
| An own one of this boot | Its call. |
| On its writer's clock, which agrees with its age and the reader's wall clock | Its version. With right clocks and no lead, nothing new is ever reported. |
| On a clock that does not agree | The latest that its age allows, which is off by one frame's delay. Both bounds would make a conflict of each quick reply. |
| Flagged as ahead | Both bounds of its age. |
| A survivor or a logged copy | Its version, if that was the wall clock's and agrees. Otherwise both bounds, which are as wide as the outage if its date is loose. |

A survivor says how wide its bounds are, and whether its version was the wall clock's. For that the clock's entry has the highest own version that was not, of brief and of long-lived types.

A read gives one conflict, so several must be ordered. At first that went by their upper bounds, and an earlier survivor then hid the last write in 7 of 200 `conflicts` seeds. A version within the bounds now counts.

## The check

`--focus conflicts` had no wrong answer in 750 seeds. Of 150, a build without the rule of ages failed 3. One that reports no conflict failed 47 of about 63, where that run was stopped.

## What it costs

- One to four bytes in each `latest` survivor and logged copy, and 2 to 16 in each commit. A fresh pose has no byte and no fsync more.
- The earlier write still wins, and a program that ignores conflicts acts on it.
- Where a version is off the wall clock and an age is inexact, an earlier write can be reported. After a restart that is one within about a 64th of the `expiry`.
- Nodes can differ on a conflict whose writes are closer than their bounds.
- A survivor from a wall clock that is itself fast, by less than those bounds, passes for right. The later write by the wall clocks then wins, as for bulk types.

A model that had not written this judged those limits. None breaks "with right clocks, the last write wins, or reads report it": each needs a wrong clock, or reports too much. The manual has them, and they need no row.
