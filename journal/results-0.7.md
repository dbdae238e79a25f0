# What the fixes of 0.7.0 cost, and what the checks found

## Cost

634ae63a against 0.6.0 (685c452a): release builds, `rille sim NAME --seed N` for seeds 801 to 805, all fifteen at once on an idle 32-core AMD EPYC.
The two ran alternately, three times each. No run had a late record or another violation.

| scenario | `picture_share`, 0.6.0 | now | mean `delivered_share` | claims' median delay in ms, 0.6.0 | now |
| --- | --- | --- | --- | --- | --- |
| `kestrel-short` | .812 .726 .788 .802 .775 | .813 .723 .789 .803 .774 | .651 to .647 | 3900 3090 5830 3130 4630 | 3500 3090 5610 3090 4530 |
| `patchy-short` | .885 .860 .866 .877 .861 | .887 .863 .865 .877 .861 | .807 to .802 | 513 544 484 645 533 | 523 480 547 607 589 |
| `tube-short` | .721 .644 .706 .733 .664 | .719 .645 .704 .732 .666 | .413 to .413 | 5620 5430 6580 3520 6360 | 5660 4200 6600 3620 6700 |

The mean `picture_share` is .7813 with 0.6.0, and .7814 now. The simulator took 194, 196 and 201 s of processor time with 0.6.0, and 213, 205 and 206 s now, which is 5% more. Real nodes' processor time was not measured.
On the earlier 0bb80623, seeds 701 to 705 gave .7856 for both.

Releasing commands costs time. A model tester measured these on 57420c5c, at 1 Mbps and a host load of 64 to 108, before questions were for ranges:

| link | median call in ms, 0.6.0 and now | calls a second in a burst of 50 |
| --- | --- | --- |
| Direct | 42, 54 | 98, 24 |
| 50 ms of delay | 114, 220 | 98, 7 |
| Two relays, 10% loss | 522, 1,246 | 41, 2 |

On 0bb80623, a whole `kestrel` shift, seed 11, gave .9211 for both, and a `delivered_share` of .815 and .816. None of its 3.1 million time-sensitive deliveries was late, and no promise was broken.

### 150 teams

`rille run` of `kestrel-short` for 150 s, seeds 9100 to 9249, on an otherwise idle 32-core AMD EPYC. The two ran alternately. In the first run of 0.6.0 the host withheld up to 13% of the processors' time.

| | late of 2.3 million | a node's processor time | `picture_share` |
| --- | --- | --- | --- |
| 0.6.0 | 21,948, 57, 14 | 2.00%, 1.74%, 1.72% | .664, .684, .683 |
| 6bbf6871 | 1,475, 1,404, 1,331 | 1.94%, 1.97%, 1.94% | .677, .677, .677 |

No other promise was broken. The host had no idle time while records were late, and the simulator has none late on those seeds. [Its entry](bugs/radio/many-teams-late-on-a-full-host.md) has what was traced.

Ten whole shifts each of `kestrel`, `patchy` and `tube`, beside ten of `backlog`, did not end within 15 minutes on 32 cores with either version. That attempt gave no figures.

## The swarm

On 0bb80623, seeds 107000001 to 107000150 in each of 14 foci, which leaves out `docks` and `large`. Of the 2,100 cases, 14 were only late, and 21 had other violations.

| focus | cases | violation |
| --- | --- | --- |
| `disks`, `restarts`, `keys` | one each, two of them the same history | P4: an older time-sensitive value came back under a higher version. The fixes had caused it, and cac3871d mends all three. |
| `full` | 3 | A needless `OverRate`. `full-107000024` is kept. |
| `detours` | 15 | Bulk is slow after a step in the delay, as in `detours-5`. |

## Testers

Model testers found 32 bugs in 0.6.0 beyond the known ones. Six more then tried the fixes, and made 27 finds, of which the fixes had caused about 19.
So a fix was far likelier to break something than its own tests suggested. One was taken out again: `bugs/restores/earlier-write-beats-sleepers.md`.
A record check on the fixed code played 69 teams, with 971 stops, 166 power cuts and 59 disk faults. It saw no double grant, repeated command, regression or expired delivery.
16 teams drew objections, of which three were the rig's own. The known issues have the others, mostly untraced. It did not judge deadlines, files, keys, radios, upgrades or the bridge.
Most scripts were played one to four times after their fix, and not ten.

### The second wave

Three model testers had an hour each on 9d95e042, and made 36 finds: 4 in the core, 13 in the clients and the bridge, and 19 in the operator's tools. Earlier fixes had caused about 9.
Four more tried the next fixes for half an hour each, and made 31 finds, of which those fixes had caused about 23. Two fixes were taken out again: [lifting](lifting.md), and that of tokens after a whole team's restore.
The repairs of the last two testers' finds have had no tester.

| record check | teams | stops, disk faults | result |
| --- | --- | --- | --- |
| 9d95e042 | 68 | 583 and 35, in 53 of them | 4 finds. No double grant or repeated command. |
| 5eea991b to 634ae63a | 31 | 303 and 35 | 5 finds, a wrong `in_step` and a wait that stayed open. The tester loosened two of its rules after they had objected. |

Neither judged deadlines, since the host's load was 27 to 157.

Repeating CI's lanes on a busy host found four tests that failed now and then. Two were bugs (`bugs/files/retired-node-accepts-file-before-next-roster.md`, `bugs/other/node-keeps-memory-of-largest-record.md`), one was a wrong test, and in one Fast DDS hung a plain ROS program.
