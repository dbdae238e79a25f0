# Retention

**Problem.** Nobody could say what to keep. History went only for room, so poses took 144 MB a day until the disk was nearly full, and nothing
but a cursor that never moves made an archive. Worse, an observer that a type's `to` named was not waited for: with Earth between passes and
budgets of 8 MiB, 184 of 200 records were gone from every node, with no refusal and nothing in status.

**Design.** `keep` gives each run two offsets (`room/retention.rs`): one from which it must stay, and one before which it goes although there is room.
Both only narrow or hasten the pruning that there was. No wire item is new. What must stay counts like an unread cursor, so the type stops
early, here and at its writers, and takes no transit's room.

| question | chosen | instead of |
| --- | --- | --- |
| The default for an observer in `to` | Every keeper waits for it, unless a custodian is a keeper. | Refusing such a file: that stops 0.7.0's teams at the upgrade, and misses a member that is demoted later. Waiting on every node even with a custodian: each rover's table would need a line, and a retired custodian would leave nobody waiting. |
| A duration on such a type | It waits for the observer until that age. | "At that age, or earlier for room". Adding `"7d"` would then have made records go after minutes. |
| The default for poses | For room only. | An hour, which would have emptied exports without anybody asking. |
| The clock of an age | This disk's running time, with up to 33 marks for each run. | Wall clocks, by which one jump prunes everything. A time in each record, which costs air. |
| `"always"` for time-sensitive types | Refused. | It would end in refused warnings, and teammates do not even save brief records. |
| When an archive stops early | Once all that must stay is over a quarter of the budget. | From half a largest record on, as for a cursor. 8 MiB of findings on a disk of any size would then be refused before a backlog of images. |

An observer that is waited for now recalls, as a member does. It used to skip at once what its neighbours had pruned, so a rover between it and the
custodian made a gap of all that the custodian held.

At first it awaited every keeper and the origin, and an independent test showed that one sleeping rover then stopped the stream of an observer with a new disk.
Now it awaits those that wait for it, and one speaks for the absent ones that have its `keep` (since replaced: [copies](copies.md)). The swarm found [five stalls of recalls](bugs/room/recall-stalls.md).
They are still slow through small carriers: 15 MB took 47 s on 20 Mbit/s through one of 8 MiB. Through three full nodes of 4 MiB, with 10% loss, the last record of `keep-111` takes 69 to 120 s in eight
seeds. A full carrier gives turns to recipients that lie behind its supplier too. Eight turns for recalled bytes made it 73 to 110 s, which was not worth a rule.

A full archive's teammates fill up with what they owe it, and then refuse other types of that urgency too. Having bystanders refuse what a neighbour refuses
would not help after an absence, and two of them could keep each other refusing.

Not built: carriers hold nothing for an absent observer. A mule between a custodian and its observer must be a recipient.

**Measured** on real nodes, once each. A rover of 8 MiB writes 200 records of 100 kB while Earth is away.

| | lost | refused |
| --- | --- | --- |
| 0.7.0 | 184 | none |
| Nothing stated, lander of 8 MiB | 0 | from the 35th on; status names the type and Earth |
| A lander of 1 GiB as the custodian | 0 | none |

## All goals, measured before the release

Real nodes ran once each on a busy host. The simulator's figures are from three seeds for the fleet, and one for the relay.

| measure | goal | 0.7.0 | now |
| --- | --- | --- | --- |
| 20,000 files of 200 bytes through 4 MiB | All arrive | About 3,000 | All, and none refused. The log stays at 1.0 to 1.3 MB. The heap grows from 8 to 16 MB, and had not stopped. |
| A custodian of 1 GiB, with Earth away | None lost or refused | 184 of 200 lost | None |
| 64 nodes send tiles to a base: air | 12 MB | 32.4, 31.4 and 31.4 MB | 34.7, 32.2 and 32.0 MB |
| The same: the last tile | | 77, 69 and 71 s | 119, 72 and 73 s. The first is not traced. |
| 12 MB of values through a relay of 4 MiB | All in five minutes | 26% in ten | 25% in ten |

The last three need carriers that do not hold a `latest` type, which are not built. A want under load was not measured.

**30 compressed days** had a lander, four rovers and 1,920 boots, with `keep = "1m"`. Each day's tiles and tasks were ended by their prefix on the next. Poses had new keys in each boot, which cannot be deleted.
The goal was to be flat within a tenth from day 10, and **is missed**. What grows was not traced.

| day | 1 | 10 | 20 | 30 |
| --- | --- | --- | --- | --- |
| Heap of the lander, and of a rover | 8.2, 6.4 MB | 16.4, 12.4 MB | 21.2, 15.3 MB | 24.4, 19.0 MB |
| Their disks | 8.5, 18.4 MB | 7.1, 9.6 MB | 10.8, 9.0 MB | 13.2, 10.0 MB |
| A rover's start, which followed the host's load | 171 ms | 125 ms | 296 ms | 140 ms |
| The largest token | 12 kB | 109 kB | 184 kB | 184 kB |

Every node read all 48,000 findings. A wiped one then claimed a task after 7.3 s.
