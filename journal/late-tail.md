# The slowest poses of a shift

## The problem
In fifteen whole shifts at cb339e88, one delivery of 40 million was late: a pose in seed 11 of `patchy`. That shift has 10 to 25 deliveries over 400 ms, and they are only
three times rarer for each further 25 ms. By that slope about one `patchy` shift in five has a late record, and one `tube` shift in fifty. `kestrel`'s tail falls tenfold in each step.

Shares are picture / delivered, in percent. Figures are from seeds 21 to 30 unless they say otherwise, as means or as sums of counts.
The standard error of a difference is about 0.06 / 0.2.

## Three causes
A throwaway build kept the frames around each delivery of over 350 ms, with their waits in the radio and their losses.

1. **A jump of the slot clock skipped a home slot.** A neighbour's frame ends just before the slot, and its clock is 0.4 ms ahead, so the slot then lies in the past.
   That hit under one slot in a thousand, but it comes in runs. The late pose's origin left out three slots of four, and the frame of the other was lost.
2. **The last tries fail together.** After two or three lost home frames they begin at about 300 ms. The radio draws among the nodes that wait, so the first may wait for 100 to 160 ms,
   and the others wait behind it. Most slow deliveries were of this kind.
3. **Groups that have lost touch** make waits of up to 250 ms, in which a pose is behind its own node's bulk. Nothing here mends that.

## What each change gains and costs
| `patchy-short` | shares | deliveries over 300, 325, 350 ms | slowest, ms | frames that waited 100 ms |
| --- | --- | --- | --- | --- |
| c6d82f65 | 87.92 / 82.12 | 256, 50, 12 | 437 | 601 |
| The skipped slot keeps its time (215409d9), and split groups share fairly (569afb7e) | 87.91 / 82.27 | 254, 54, 19 | 439 | 576 |
| Those, and bulk cut to its slot on a serial radio too (d79b820d) | 87.83 / 82.11 | 192, 33, 8 | 415 | 298 |
| Those two, and *early tries* | 87.67 / 81.80 | 65, 11, 4 | 384 | 582 |
| All four (0a1deb20) | 87.65 / 81.59 | 51, 6, 0 | 340 | 336 |
| All four, and bids by the power 1.4 of the listeners | 87.68 / 82.42 | 67, 9, 1 | 374 | 333 |
| All but the fair share, and a quarter of the overrun among hidden nodes | 87.62 / 81.33 | 32, 1, 0 | 337 | 169 |

Early tries are 35 ms apart, between open slots that bulk fills. They begin when a denied record is 190 ms old, 35 ms later for each helper, and 70 ms later without a denial.
The last row took `tube-short` from 32 deliveries over 325 ms to 3, for 0.17 / 0.47, in a build that also held back riding bulk.

The first change removes the cause of the late pose, but not the tail. **All the others were left out,** and all but the fair share [came back later](bugs/radio/last-tries-wait-together.md):

- **Early tries** are what moves the tail, and a late record costs far more than their 0.25 of picture. But on some bases seed 1 delivered 81.6, where a test demands 82.
  And a test that writes 3,000 keys had a write refused, probably because a flood gets such tries too. The stronger bids win the delivery back, but were not tried on `tube-short` or a whole shift.
- **With cut frames,** `wants-tube` had a violation in 3 of 33 runs, and in none of 33 without. The one that was read was a want that took 5.9 s, with a limit of 5.7.
- **The fair share** had not finished its tests.

Little or nothing came from other queue targets, a longer guess for unheard home frames, holding riding bulk behind the node's own queue, or letting denied poses ride sooner.
A gap between a node's own frames made waits of 100 ms a quarter rarer. A stronger trim, and earlier helpers, each traded bulk for the tail as the rows above do.

## Split groups share unfairly
The group that sends less waits longer for the other, so [counting that wait](split-teams.md) has it yield ever more. With two groups of four, one sent over three times
the other's bulk on 10 of 24 seeds. `groups_that_never_hear_each_other_both_get_air` has that limit, so any change of timing may fail it.
The fair share weighs the wait by the group's own load, up to two. All 24 ratios were then between 0.45 and 1.34.

## What the changes since af501517 cost
| | `kestrel-short` | `patchy-short` | `tube-short` | waits of 200 ms in each |
| --- | --- | --- | --- | --- |
| af501517 | 78.33 / 67.04 | 88.00 / 82.80 | 69.71 / 43.30 | not counted |
| c6d82f65 | 78.27 / 66.49 | 87.92 / 82.12 | 69.61 / 42.78 | 1, 10, 2 |
| That without the change for split teams | 78.26 / 66.87 | 87.96 / 82.52 | 69.75 / 43.07 | 2, 140, 34 |

So that change costs 0.3 to 0.4 of delivery, and earns it. Without its weight for strangers, four runs of shuffled groups had a late record again.
All other changes together cost 0.2 to 0.3, which cannot be told from chance. Asking about far nodes' debts costs `patchy-short` nothing by itself.
Prompts, wants and relaying round a burst were not measured alone. Shared home slots and phases act only in teams of over eight. The `-wifi` variants and `laggy` were not played.
