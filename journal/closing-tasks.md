# Forgetting finished tasks

## The problem

Each change of the team costs a snapshot from every node, and a snapshot had every task ever used. With eight nodes and 10,000 completed tasks that was 3 MB of air.

## The options

| option | why not |
| --- | --- |
| Forget a task, and let its name be claimed again | A sleeper cannot tell a forgotten task from a new one. The search finds a completed task granted again (`ReuseClosedNames`). |
| Wait until every node has dropped it | One dead rover would stop all forgetting. Only reasoned. |
| Close a prefix for good, in the roster | Chosen, from a shared design. It needs no new message, since every chain of a roster starts with a snapshot. |

I added three things to that design.

- **A refusal is final.** A call that finds a task held while a round for the next roster is open first has a roster chosen. That round may be an earlier try's, which would close the prefix after the refusal.
- **A shorter prefix replaces those that it covers**, so a full list is no dead end.
- **Watchers are told.** A watch may miss changes, and then starts again from the whole list, which no longer has the tasks. So that list has the prefixes, and each client reports the tasks that it had told of.

A task counts as held by its *accepted* value. After a barrier a node may not know that a completion was chosen, and would refuse a close that follows it at once.

## What it meets

| it meets | rule | test |
| --- | --- | --- |
| A sleep, a lost or restored disk | The node forgets on entering the roster, and gets no majority before. | search, random runs, swarm |
| A crash while it forgets | The entries go after the roster is saved, or at the next start. | random runs |
| Saved endings, withdrawals, duties to renew | They go with their tasks. | search, random runs |
| An open `claim_any` | It goes on to its next task. | search, swarm |
| Other changes of the team, a second operator | Each takes a roster of its own, and prefixes add up. | random runs, swarm |
| A retirement | A retired node's tasks do not count as held. | random runs |
| A newcomer | It is sent none of the names. | `closed_tasks_cost_a_change_of_the_team_and_a_newcomer_nothing` |
| A full budget | Closing needs no room for a name, and frees theirs. | swarm |

The deep search visits 445,396 states within five moves. It objects if closed names can be claimed, and if held tasks are closed.

## The cost

Bytes of claim messages on the air, for eight nodes on a lossless link:

| | no tasks | 10,000 closed |
| --- | --- | --- |
| A change of role | 4,398 | 4,966 |
| An addition | 4,082 | 4,423 |
| The restart for it, until the newcomer's first grant | 16,118, in 0.5 s | 31,319, in 5.1 s |

The air is within twice, narrowly. The time is not. The old claim messages have been pruned, so the newcomer waits 4 s at the hole, as at any other, and then asks everybody for a snapshot.
`patches/skip-pruned-claim-messages-at-once.patch` drops that wait, and gave 1.5 s with the same air. It came too late for an independent test, and is not in the product.

## An independent test

A model that had not written it closed prefixes on real nodes, with a sleeper, kills, wiped and restored disks, roles, a newcomer, directories of 0.7.0, and 256 prefixes of 255 bytes. No closed name was granted.
The race with a grant has no bound: a closer that is cut off after its barrier goes on whenever it returns (`stale-close-ends-held-task`).

In one audit with closings, an application recorded nothing more after it had been paused and resumed, while its node went on. All of that run's objections follow from that. The cause is not known, and 426 pauses of another program did not repeat it.
