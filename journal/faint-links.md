# Tries go round faint links

## The problem
In `faint`, eight nodes in a line reach two places each way, and all other links lose 85% of their frames. It delivered 16%, and 27% without those links. Time-sensitive records took a
quarter of the air, and their small frames much of the rest.

## What was tried
| design, each with those above | delivered, % | late in seeds 11 and 12, of 203,000 | frames a second |
| --- | --- | --- | --- |
| As it was | 15.9 | 45 | 176 |
| No tries of its own for a link that a good neighbour has a way round. Two helpers and not six, only over good links, and further apart | 21.5 | 20 | 179 |
| Such a link's losses say nothing of the radio | 27.3 | 46 | 110 |
| Three helpers | 27.2 | 38 | 112 |
| **Only a neighbour that is nearer to the listener counts as a way round** | **26.1** | **40** | **120** |

The second step was found in a trace: origins sent a guess 23 ms after each pose, for listeners on good links. The faint links' losses had passed for bursts of the whole radio.

Without the last step, a neighbour whose own way leads back through the origin would count, and the only link to a node would get no tries.

One helper, later help, or help for fewer versions each gained 0.6 to 0.8 points, and made 60 to 200 more records late in a run. They were left out.

## Jitter
`jitter` delivers 50%, against a goal of 60. Guesses are a quarter of its frames, since answers come too late to spare them. On seeds 11 to 13:

| change | delivered, % | mean of each run's longest delay, ms | late |
| --- | --- | --- | --- |
| None | 50.0 | 422 | 0 |
| No asking for answers that come no sooner than the home frame, and no pause for a silence that jitter explains | 52.1 | 454 | 0 |
| And a longer queue, fuller frames and a longer hold | 53.3 | 526 | 4 |

Each gain is paid for with the margin to 500 ms, so none is in the product.
