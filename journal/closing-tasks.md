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

- **No task is held when its name is closed**, by [a notice](#a-close-and-a-grant-that-race). That also makes a refusal final.
- **A shorter prefix replaces those that it covers**, so a full list is no dead end.
- **Watchers are told.** A watch may miss changes, and then starts again from the whole list, which no longer has the tasks. So that list has the prefixes, and each client reports the tasks that it had told of.

## A close and a grant that race

At first the closer looked for held tasks once, and then proposed its roster. One that was cut off went on whenever it returned, and closed a task that had been granted since.

| option | why not |
| --- | --- |
| Look again before proposing | The cut can come just after that. The proposal is then accepted on one disk, and Paxos must carry it through. |
| Spare the held tasks when the roster is entered | Nodes collect from different majorities, so they would spare different ones. A sleeper could not tell its revoked grant from a spared one. |
| One roster that seals the prefix, and one that closes it | The first costs a snapshot with every task: 3 MB for 10,000. |
| No grant while any round for a roster is open | It needs no new item. But claims would have to end such rounds, so a busy team would starve a distant operator's change of role. |
| **A notice of the prefix, before the barrier** | Chosen. It holds up only claims under that prefix, and costs a close two more trips. |

Only the last was built. It adds an item and a saved key, since a register keeps only its highest ballot, which does not say what its owner will propose.
The closer now goes by chosen values, and settles open rounds, because a promise may yet become a grant. The rule that made a refusal wait for an open roster is gone.

Two faults of my first build:

- A member's claim and a close undid each other for 679 rosters, in a random run. The closer now waits one more barrier for each notice that a claim has ended.
- An independent test then found queues of closes slower than before, since each counted every roster as such a loss. Now only a roster that changes nothing counts, and a node's queued closes share one roster.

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

The deep search has five openings, and five moves from each. It objects if closed names can be claimed, if held tasks are closed, and if notices are ignored.

## The cost

Bytes of claim messages on the air, for eight nodes on a lossless link:

| | no tasks | 10,000 closed |
| --- | --- | --- |
| A change of role | 4,398 | 5,267 |
| An addition | 4,082 | 4,574 |
| The restart for it, until the newcomer's first grant | 16,118, in 0.55 s | 9,645, in 0.67 s |

The old claim messages have been pruned, so the newcomer finds a hole in each stream. These are the steps, each with those above it:

| | air until the first grant | time |
| --- | --- | --- |
| It waits 4 s at the hole, as at any other | 31 kB | 5.1 s |
| It skips pruned claim messages at the next tick | 33 kB | 1.1 to 1.5 s |
| It skips them when the last neighbour has told of them | 33 kB | 0.78 s |
| Nodes prune them in steps of 1 KiB, not 4 | 9.6 kB | 0.67 s |

The last step matters more than one count shows. With 1,000 to 12,300 tasks, the air was 22 to 38 kB before it, and 9 to 12 kB after.

## An independent test

A model that had not written it closed prefixes on real nodes, with a sleeper, kills, wiped and restored disks, roles, a newcomer, directories of 0.7.0, and 256 prefixes of 255 bytes. No closed name was granted.
It found the race with a grant, which has since been mended.

In one audit with closings, an application recorded nothing more after it had been paused and resumed, while its node went on. All of that run's objections follow from that. The cause is not known, and 426 pauses of another program did not repeat it.

## A close without an answer for 166 s

That was seed 160007 of the swarm's `networks`. It is no fault of closing: without any close, claims wait as long. Every radio of its mesh repeats each broadcast, its rate falls to a third of the declared one,
and headers and reports take two thirds of the air. Without the mesh, or without the fall, nothing is late. With the true rate declared, the first answer takes 69 s. It is the open case `networks-160007`.
