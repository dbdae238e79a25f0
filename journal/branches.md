# The order of a stream across disk faults

**The problem.** A new disk starts a new chain of runs, and a backup forks one. Readers gave each such *branch* turns of 256 records, so even a replay of a complete stream was shuffled.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Read the run that was known first. | A teammate that was away hears of both at once, and the origin may write before it is refilled. |
| Let a refilled disk continue the old chain. | Robots write as soon as they start. |
| Order boots by the wall clock. | A robot with a new disk often has no time either. |
| Hold the new branch until every teammate has said what it has of the old. | It is the only one that keeps the order of a record that an absent teammate alone has. But one dead rover would then stop each stream of every node that has had a fault, or only a `chown -R`. The promise is that subscriptions go on, and `known-34-token-waits-in-team-of-three` demands that of the very same history. |
| Ranks. | Chosen. |

**The design.** When an origin learns of a branch that is not on its chain, it ranks its first boot since the fault above it. Ranks only rise, later boots inherit them, and neighbours repeat each to each other.
A reader takes the lowest rank first, and between equal ones the run that it knew first. It waits for an earlier branch only while the hole moves or a neighbour has its bytes or the node itself has no room for them. [At first](bugs/room/full-node-mixes-branches.md) a full node did not wait.

**Costs.** A new disk's records reach subscribers only after the backlog of the old one, as they would without the fault. That includes its own subscribers, during its refill. Each rank takes about 12 bytes in each new session.

**What is left.** A record that no neighbour has when a newer one arrives comes after that one (`known-14-record-of-earlier-boot-comes-late`). So does one whose transfer stands still for 4 s two hops away.
