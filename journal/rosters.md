# Changing the team, and taking tasks away

The problem: in 0.3.0 a retired node still counted towards the majority and the recovery quorum. In `three-lost`, three
of eight rovers die, and 405 to 440 claims stayed pending for good on seeds 1 to 5. No node could join, and a stuck rover's
task could be freed only by retiring the rover. `docs/claims.md` has the protocol that answers this.

## One more register, not a log

The next roster is chosen by the same rounds as a task's owner. A barrier among the nodes that know of it is then the
first phase of Paxos for all tasks at once. Choosing every task again under the new voters was rejected unbuilt: it costs
a round for each task ever used, and must survive the death of whoever runs it.

The plan had a *closed* flag and a roster number in every header, and so a second version of the formats. Neither was
needed. Whoever follows a closed node's chain has heard that the roster is chosen, and is closed too. A chain's roster is
that of the snapshot that began it. The roster's number sits in the upper half of the ballot's round. So the formats only
gained variants, and old messages and saved state are read by the same code. The price is four bytes for each ballot
after the first change.

## Who recovers on entering a roster

The plan had every node recover again among the new voters, because a boot with a lost disk may have forgotten its votes
under the *next* roster. All nodes then recover at once, which takes the most replies: six of seven.

But recovery tells a boot whether a next roster has been chosen. If none has, no earlier boot of its node can have voted
under one, and the boot may go on voting. Both were built; the first is `stays_recovered = false` in `succession.rs`.

| | 0.3.0 | all recover again | only those that must (chosen) |
| --- | --- | --- | --- |
| `three-lost`, seeds 1 to 5: pending claims | 405 to 440 | 0 | 0 |
| p95 | never | 2.1 to 2.3 min | 1.9 to 2.1 min |
| p99 | never | 11 to 21 min | 2.3 to 21 min |
| Of eight, one is retired while two are off for 8 min: p95 | 0.7 s | 7.7 min | 0.5 s |

I expected `three-lost` to show the stall, and it hardly does: its p95 is the mesh's outages, and its longest waits are
about one sleep of 20 minutes. The last row is the case that matters. With three of eight dead, retiring the first would have stopped a
working team for good. With the exception, shrinking makes nothing harder, so every node can propose it unasked, and a
retirement completes although its caller dies. Teams that retired nodes under 0.3.0 shrink at their first start.

## When `retire` is done

0.3.0 counted witnesses that had not recovered, and two lost disks could make it report success before a majority knew.
A barrier after the agreement fixes that. The collection is such a barrier, so the call is simply done when its node has
entered a roster without the retired one, and the witnesses are gone. A team that cannot recover gets no *done*, by intent.

## Growing

Tables all over the core have the team's size. Sizing them for 32 would cost every team, so a node opens again when the
team grows. Shrinking and a change of `disk_faults` restart nothing.

| where a node keeps its newcomers | why not |
| --- | --- |
| Only in the log | The daemon needs the names before it opens the log, so every start would open it twice. Damage could take them and leave the newcomers' runs. |
| Appended to the team file | Operators copy that file to the robots to add a type, which would undo the change. |
| A file of their own (chosen) | A directory that is made anew lacks it, and learns it again only from a founder. |

A change is described by its result (these names are in, f is this), so repeating it is harmless, and it need not name the
roster that it builds on. It waits for echoes from enough voters rather than asking the link layer who was heard lately.
Two mistakes here: a barrier stops asking for echoes once a majority has answered, so the first version waited for ever
for the rest (seed 48 of the random runs then); and a repeated call waited for a barrier that a team of two, grown to
three, cannot pass until the call's answer has made the newcomer's directory.

## Taking a task away

Claim, release and complete are idempotent functions of the value, so a round can be repeated. Freeing a task is not: a
repeat could free the next holder's grant. The job therefore remembers the fencing number that it first proposed to
end, and ends no later one. Reopening needs its own flag, or an operator who frees a stuck rover's task could undo a
completion that arrived just before.

## Copies of a node

0.3.0 reported a copy from frames in the node's own name, and granted both the task. Frames prove little: they can be late
or replayed, and unicast brings none. A claim message of another boot that names *this* boot is proof, without clocks and
through relays. That stops the node until it restarts, since a copy that has driven out of range is still running. Frames
stop it only while they come. Copies that have not heard of each other remain outside the promise.

## Boots

The set of boots is saved in pages of 64, and a snapshot takes 6 bytes for each in place of 8. It still grows. Forgetting
the boots that precede a recovered one was thought through and not built: a listener keeps only the union of what it has
heard, so it cannot tell which boots the recovered one knew, and a sleeper's snapshot would teach them all again.

## What the checks needed

Random runs with changes at random moments caught voting after closing in none of 1,500 seeds: closed nodes pass their
barrier a trip before a bid is granted. It takes one node that gets to the next roster while the others hear only that
node. The first version of that action let the last listener hear the leader's snapshot, which healed the split. Now a third of
the runs start with it, and the model check has it as an opening. That includes staying recovered on entering, which the
design's own model had not caught.
