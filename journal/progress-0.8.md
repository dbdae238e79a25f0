# Progress towards 0.8.0

## Losses and wrong answers

Of the 34 rows that 0.7.0 listed, one stands as it was: an offered file goes to all. The others are fixed, have an honest answer and an assumption, or have moved to the page where they belong.
Independent tests, by models, then found narrower cases, and stalls that the fixes had brought. [The known issues](../docs/known-issues.md) have them all. No work on speed has begun.

These are worse than in 0.7.0, and come first:

| test | brought by | an idea |
| --- | --- | --- |
| `dead-voter-stops-confirmations --unsent` | [Logging every lasting record](durable-records.md) | Have the origin send its undated records only to be logged. |
| `busy-caller-loses-command` | [Withdrawing commands](commands-and-their-callers.md) | One streaming call that sends and waits, and no timer. |
| `fast-clock-keeps-forgotten-name --asleep` | Remembering the names that were taken | A manifest says how far its sender knew each origin whose time is ahead. |
| `bridge-stays-deaf-on-localhost-range --own-file` | The bridge's turn to UDP | |

## What the checks lack

- A build that reports no conflicts fails `missed-fault.toml`, but passed 652 swarm seeds. The swarm needs a draw for a missed fault.
- Most new scripts have run a few times, and not ten.
- Python's two stalls after a fork lie in gRPC's C library. A local transport without HTTP/2 would remove them.

## 150 teams

Three runs each of 120 s of `kestrel-short`, alternately on a quiet host of 32 cores, with 1.8 million deliveries. The fixes (bfd68056) are **worse** on every seed. The cause is not traced: the second sync of bulk `latest` writes is a guess.

| seed | late, 0.7.0 | late, with the fixes | `picture_share` | processor time, s |
| --- | --- | --- | --- | --- |
| 130100 | 17,498 | 29,039 | 0.628; 0.616 | 3,297; 3,364 |
| 130300 | 4,666 | 6,449 | 0.619; 0.618 | 3,344; 3,351 |
| 130500 | 7,567 | 17,975 | 0.631; 0.617 | 3,332; 3,363 |
