# What the fixes of 0.7.0 cost, and what the checks found

## Cost

0bb80623 against 0.6.0 (685c452a): release builds, `rille sim NAME --seed N` for seeds 701 to 705, all fifteen at once on an idle 32-core AMD EPYC.
The two ran alternately, three times each. No run had a late record or another violation.

| scenario | `picture_share`, 0.6.0 | now | mean `delivered_share` | claims' median delay in ms, 0.6.0 | now |
| --- | --- | --- | --- | --- | --- |
| `kestrel-short` | .780 .780 .782 .773 .799 | .778 .778 .781 .772 .800 | .675 to .672 | 1290 5480 2960 2470 5070 | 2160 5720 2920 2330 4950 |
| `patchy-short` | .882 .881 .893 .898 .876 | .882 .882 .895 .898 .878 | .832 to .835 | 497 610 532 561 553 | 433 570 616 529 556 |
| `tube-short` | .677 .690 .679 .695 .700 | .676 .688 .679 .697 .700 | .440 to .437 | 2560 6220 3670 3850 4980 | 2110 6610 3520 5150 4990 |

The mean `picture_share` is .7856 for both. The simulator took 109, 137 and 129 s of processor time with 0.6.0, and 136, 128 and 133 s now. Real nodes' processor time was not measured.

A whole `kestrel` shift, seed 11, gave .9211 for both, and a `delivered_share` of .815 and .816. None of its 3.1 million time-sensitive deliveries was late, and no promise was broken.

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
