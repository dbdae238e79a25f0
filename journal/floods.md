# Floods

[Later changes](regressions-of-speed.md#meshes) ask for more evidence, and let a finding age. All figures are simulated unless stated, and the scenarios are model-written. Shares are picture / delivered, in percent, and late records are of three seeds together.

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

## Results
Seeds 31 to 33, which nothing was tuned on, at fcbcb096. The meshes were drawn once, and were tuned on with other seeds. They last 50 s. They have poses, warnings, findings, claims and a backlog.

| mesh | 0.8.0 | 0.8.0 without broadcast | now |
| --- | --- | --- | --- |
| the vineyard | 30 / 6; 506 | 50 / 29; 0, on other seeds | 64 / 58; 0 |
| line of 4, 6 Mbit/s, 3 copies | 55 / 44; 3 | 54 / 42; 0 | 55 / 42; 0 |
| tree of 6, 6 Mbit/s, declared | 53 / 23; 1 | 54 / 29; 0 | 65 / 68; 0 |
| ring of 8, 1 Mbit/s | 24 / 2; 131 | 50 / 26; 0 | 59 / 54; 13 |
| cluster of 12, 3 Mbit/s, jitter, declared | 40 / 2; 231 | 49 / 8; 0 | 55 / 36; 22 |
| star of 5, 3 Mbit/s, slow unicast | 56 / 52; 0 | 52 / 37; 0 | 55 / 51; 10 |
| tree of 7, 2 Mbit/s, 3 copies, jitter, declared | 23 / 0; 5,731 | 45 / 8; 0 | 47 / 24; 457 |
| grid of 10, 3 Mbit/s, jitter | 42 / 2; 68 | 46 / 22; 0 | 47 / 9; 3 |
| line of 3, 3 Mbit/s, declared | 71 / 98; 2 | 52 / 21; 0 | 78 / 100; 0 |
| tree of 16, 12 Mbit/s | 16 / 2; 9,186 | 1 / 0; 15,540 | 21 / 5; 645 |
| ring of 4, 3 Mbit/s, declared | 70 / 88; 0 | 52 / 18; 0 | 73 / 96; 0 |
| cluster of 6, 2 Mbit/s, slow unicast | 49 / 23; 19 | 51 / 29; 0 | 47 / 22; 0 |
| star of 8, 2 Mbit/s, jitter, declared | 36 / 3; 70 | 46 / 6; 0 | 54 / 31; 1 |
| tree of 12, 12 Mbit/s | 41 / 6; 37 | 23 / 4; 0 | 36 / 8; 33 |
| grid of 5, 3 Mbit/s, 3 copies, declared | 48 / 15; 213 | 49 / 15; 0 | 75 / 100; 11 |
| line of 7, 2 Mbit/s, 3 copies | 16 / 0; 10,761 | 52 / 32; 0 | 60 / 62; 505 |
| tree of 10, 1 Mbit/s, jitter, declared | 6 / 0; 23,342 | 46 / 4; 0 | 23 / 2; 3,997 |
| ring of 3, 6 Mbit/s, slow unicast | 74 / 100; 0 | 81 / 100; 0 | 73 / 100; 0 |
| cluster of 16, 6 Mbit/s, 2 copies, jitter, declared | 10 / 0; 38,752 | 46 / 10; 0 | 8 / 2; 4,308 |

So the default delivers more than unicast on most, but not on all, and unicast still has fewer late records. On the vineyard, two of four other seeds had 3 and 5 late in the first two seconds.
`routed-mesh` has 68 / 54 on these seeds, and had 53 to 63 on others. It was not compared with 0.8.0 on the same ones.

A model tester found that nodes went on fanning out after their fast links had fallen: 661 late on four seeds, against 58 before all this. A queue now has them flood until the links are measured anew, which gives 55.
That costs meshes with jitter, where such a queue comes by chance: the grid of 10 delivered 17 without it, the tree of 10 at 1 Mbit/s 4, and the cluster of 16 had 5.

Eight nodes without broadcast cannot carry the brief's poses on 1 Mbit/s. A version's seven copies take 16 ms, so one in 150 ms from each is 87% of the air, and a warning a second from each 15% more.
Admission already charges each listener, and refuses about 40%. It was left as it is. Of the rest 0.04% are late where the radio retransmits, and 1 to 4% where it does not.

## What stands in the way
- **The first meeting.** Where a small flood takes 11 ms or more, greetings and poses overfill the air within 0.3 s, before any evidence. Told the cost after 0.15 s, three such meshes still had 48, 170 and 2,900 late in a run.
  Only fanning out from the start cures that, and on a slow radio without a mesh it would multiply the load.
- **Other traffic** that takes over half of the air looks the same as copies. A node that fans out keeps such a finding, since no floods are left to test it.
- **Overhead and rate** are measured only as a sum. With 1.2 ms a frame at 12 Mbit/s, full frames are charged three times their air.
- **The hops of a fan-out** are estimated from round trips, and bounded by the root of the team's size.
