# Floods

All figures are simulated unless stated, and the scenarios are model-written. Shares are picture / delivered, in percent, and late records are of three seeds together.

## The problem
A mesh that routes repeats each broadcast at every radio, and nodes charged it as one frame. On nine nodes at 3 Mbit/s ("the vineyard", `crates/sim/tests/timely/flooded-mesh.toml`), 0.8.0 had 31 / 6 with 611 late.
Floods of bulk took 41% of the air, and home frames 42. `broadcast = false` gave 50 / 29 with none late.

An earlier prototype patched six places, told a flood by 4.5 times the least air where `dock` shows four, and had 54 / 40 with 237 late.

## What is worth knowing
Nodes were first simply told the true cost, to see what it is worth. The vineyard, seeds 1 and 2:

| told the cost, and | shares | late |
| --- | --- | --- |
| all planned by it, with a round of 150 ms | 62 / 54 | 0 |
| the round of 116 ms | 59 / 49 | 4 |
| a round of 200 ms | 62 / 55 | 3 |
| summaries timed as before | 61 / 52 | 2 |
| each frame sent as a unicast copy for each teammate | 65 / 63 | 6 |

So one figure in `Intervals` does more than the six patches. The last row is the *fan-out*. It needs no second protocol, where switching to `broadcast = false` would lose the pipes' trees.
On 18 drawn meshes it won wherever its frame of 150 bytes was cheaper than a flood, and lost elsewhere: 60 / 56 against 35 / 11 on a line with three copies a radio, and 0 / 0 against 27 / 2 on a fast tree of 16. So each node compares the two.

## The evidence
Frames' times were recorded in about 100 scenarios, 30 of them meshes, and rules were tried on those.

| rule | result |
| --- | --- |
| Round trips show hops | Not built: radios that all hear each other flood too. |
| Waits correlate with the predicted queue | 0.3 to 0.99 on meshes, and 0.1 to 0.7 elsewhere. Useless. |
| A full channel carries under half of what one copy allows | Needed, but slow radios, jitter and hidden nodes show it too. |
| The share of frames that follow the last sooner than 0.4 of their cost | A median of 0.14 to 0.33 on meshes, 0 on slow radios, and 0.6 behind jitter. **Chosen.** |
| A channel that has carried more than a flood could has none | A growing queue lets first copies through three times faster than it can last. Two meshes were ruled out for good. Only samples without a queue count now. |
| The measured rate of single frames as one copy | Behind jitter it reads 1 Gbit/s, and any full channel passed for a flood. There one copy is now no faster than twice the nominal rate. |
| Half a full channel is enough | `faint`, `long-delay` and `roaming` on `"auto"` had false findings. With 70% they had none, nor has `dock`. |

**A wrong guess** was that a false finding refutes itself. A model tester let other radios take 70% of a real channel, and bulk stayed at a fifth long afterwards: paced frames seldom overlap.
Now only frames in a flood's shadow are judged, and a finding fades while none waits there. The script went from 181 to 330 kbit/s to 1,408 and 1,525.

**Another** was that the old sample of a full second could go. Where copies collide, few frames wait and no flood is found, and a line of four had 61 late on four seeds in place of 9. It is back for that case, which has 16.

## Each step
In the order of building, seeds 1 to 3. Each row has those above it. The trials were not kept as commits.

| step | vineyard | 12 in range, 3 Mbit/s | star of 8, 2 Mbit/s | tree of 16, 12 Mbit/s |
| --- | --- | --- | --- | --- |
| 0.8.0 | 31 / 6; 611, on other seeds | 42 / 2; 169 | 33 / 3; 137 | 17 / 2; 11,390 |
| Finding, charge and fan-out | 64 / 64; 164 | 42 / 1; 383, not found | 47 / 13; 121 | 19 / 2; 7,625, not found |
| Sliding samples, a lower threshold, the budget, admission by frames | 69 / 71; 108 | 56 / 38; 77 | 53 / 29; 113 | 28 / 5; 840 |
| Doubt: bulk starts slowly | 69 / 70; 12 | 57 / 40; 33 | 54 / 30; 0 | 24 / 4; 855 |
| No ration from reports, and a budget of 55% in place of 70 | 68 / 68; 29 | 57 / 42; 47 | 55 / 31; 0 | 32 / 5; 705 |

Exempting new values from the budget gained nothing. Probing slow links against the whole flood made a line of four late after the finding: 64 in 40 starts, and 17 once a hop had to beat one radio's copies.
Ending the doubt on any teammate's full frame spread one node's mistake, and the vineyard had 345 late in eight starts. Only an older teammate ends it now.

RESULTS
## What stands in the way
- **The first meeting.** Where a small flood takes 11 ms or more, greetings and poses overfill the air within 0.3 s, before any evidence. Told the cost after 0.15 s, three such meshes still had 48, 170 and 2,900 late in a run.
  Only fanning out from the start cures that, and on a slow radio without a mesh it would multiply the load.
- **Other traffic** that takes over half of the air looks the same as copies. A node that fans out keeps such a finding, since no floods are left to test it.
- **Overhead and rate** are measured only as a sum. With 1.2 ms a frame at 12 Mbit/s, full frames are charged three times their air.
- **The hops of a fan-out** are estimated from round trips, and bounded by the root of the team's size.
