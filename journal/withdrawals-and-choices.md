# Giving a claim up, and claiming one of several

## The problem

In a field trial, a rover in a side passage gave up on five claims in turn. It was granted all five on rejoining, and no program knew.
To avoid that, its program stayed with one claim for good, and needed 48 of its 115 lines for tasks.

## Withdrawals

A shared design had model-checked the rules: a withdrawal knows its grant by boot and round, a crash withdraws nothing, and those of [saved endings](endings-and-renewals.md) hold too. I differ from it in four places.

| the design | built | why |
| --- | --- | --- |
| Every held value carries a boot and a round: 536 bytes for a grant in a team of eight, up from 455 | A tag says that the proposal's own ballot has made the grant: 455 | Only a grant that a later round repeats needs the ballot spelled out. |
| `held()` lists noted grants | It lists the registers, less the grants that may yet be withdrawn | A rival's round can carry the grant through before its own call has an answer. A program could then be told that its completion is saved, and the withdrawal would come first. |
| The daemon keeps the deadline, and loops for `claim_any` | The state machine does both | The searches and the swarm then play the code that ships. |
| `claim_any` runs `my_tasks` | It takes that inventory of its own tasks only | It does not wait for rivals' rounds on other tasks. Tasks that the barrier shows as taken cost no message. |

No mechanism could be mended instead of the new saved key. An ending names a fencing number, which the design's search showed to end another call's grant. A task can also have both at once.

A `claim_any` is given up when its caller leaves, even without `within`. Otherwise a program that times out and asks for other tasks would get two. The cost is that short timeouts starve through a mule, so such a program must wait.
A plain claim keeps standing for that reason.

The clients do not repeat these calls after a crash of the node, as they do a plain claim. A repeat that was given up would say "not held" of a task that the first try may have won.

**What is left.** A caller that leaves while its answer is being fsynced or sent holds the task unawares, as after a crash. The node cannot tell that from a caller that has read the answer and died. `held()` lists the task.

## What an independent test found

| find | cure |
| --- | --- |
| A node that was made a relay kept its withdrawal, and so its task, for as long as it was one. The design wanted that, and my search excused it. | A relay proposes its saved withdrawals and endings as an observer would. The search now demands it. |
| A node of 0.7.0 ignored the new field of `Claim`, and granted the task later. | It is a call of its own, which an old node refuses. |
| `within` counted from when the node read the call. | It counts from `called_us`. |

## What it meets

| it meets | rule | test |
| --- | --- | --- |
| A sleep or a crash | A saved withdrawal goes on. An open claim stands. | search, swarm |
| A clean stop, or the restart of a growth | Open claims are given up first. | `a_claim_that_ends_at_its_deadline_or_at_a_stop_is_not_left_held` |
| A lost or restored disk, a clone | The withdrawals of earlier boots are dropped after a missed boot, and `held()` lists any grant. | search, random runs, swarm |
| A renewal | It keeps the grant's ballot. | search, with reboots |
| A change of roster or role | The rounds of both rosters count. A relay keeps its withdrawals, and carries them out. | search, random runs, swarm |
| A retirement, a revocation | The withdrawal finds nothing to end. | random runs, swarm |
| A second program | Its claim waits behind the withdrawal, and gets a new grant. | search, random runs |
| A full budget | Only a new name needs room. A withdrawal is saved as an ending is. | swarm |
| Grants of format 5 | They have no ballot, so no withdrawal matches them. | only reasoned |

Deltas, deletions, recipients, tokens and further radios do not touch claims' calls.

## The check

The deep search visits 414,490 states within five moves, or seven for the relay. It objects to each planted mistake:

| mistake | objection |
| --- | --- |
| The claim only stops; a restart forgets the withdrawal | The task is left held |
| A withdrawal ends any grant; it is kept after a missed boot | A double grant |
| `held()` lists a grant whose claim can still be given up | It says so |
| A choice has no inventory | It passes over a task that its node holds |

The scenario's application lists its tasks after a claim is given up, so that the checker sees one that is left held. Two swarm cases of five have such claims beside their usual ones.
