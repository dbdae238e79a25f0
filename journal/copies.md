# What counts as a copy

Tests of 0.8.0 on real processes lost confirmed data in two ways. Both took "I do not need it" for "I hold it".

## Pruned bytes

An acknowledgement covers what its node has pruned. That is sound for a keeper, which prunes only what every keeper has had.
It was also relied on after a promotion, and for a custodian's observers.

| question | chosen | instead of |
| --- | --- | --- |
| A promoted observer | It notes how far it had passed each run, and confirms nothing while it lacks such bytes and a keeper does too. | The same rule without a note: then one absent newcomer stops all confirmations of every stream that has been pruned. |
| Its progress | It fetches those bytes as it would for a recall, if the keeper that lacks them is out of reach and a neighbour has them. | Waiting for that keeper, which may take days. Or always fetching: two nodes that are promoted together would each fetch all history for the other, or wait for each other for good if nobody has it. |
| What relieves a rover | The custodian's own word, in a new field of its acknowledgement. | Moving the acknowledgement's start with pruning. A saved start is stale, and says nothing of the future: while a revision spreads, the old and the new custodian would each prune because the other holds the records. It would also make waits for chunks need probes, and one hole that was given up would hide all before it. |
| How long that word holds | For the observers that it names, and on nodes whose revision is no later. A node forgets the words of those that its settings do not name. | A bare offset, which was built first. A model's test lost records twice by it: a word outlived a change of custodian and back, since hearsay cannot take one back, and a sleeping custodian's word was taken to cover a new observer. |
| Whom an observer awaits before a gap | The writer and each recipient that may be keeping the records. Signers add the custodians that their own settings name. | One keeper speaking for those with the same `keep` ([retention](retention.md)), which lost records in three ways. |
| An observer with a new disk, or records past their age | A node that saw the old disk acknowledge the bytes, or on which they have reached that age, signs for the absent rovers. | Awaiting everybody, which was tried first. It brought back the stall that [retention](retention.md) describes, and its test failed. |

Two suspected siblings lose nothing that was confirmed. A handover goes by the ends of acknowledgements, but bytes that every keeper has passed are history, which its node would have pruned as a member too.
A full carrier drops what a keeper has passed, and a carrier's copy never counts as replicated.

## Holes in feeds of values

Only a value's writer can say that a missing part is dead, so a hole stays when the writer leaves. The question of the level went by the frontier, and was never answered.

Counting islands was not enough. Beyond eight, the middle ones were joined, so the answer could have been a false yes, and a neighbour never sent what lay in those holes while the six oldest stayed.
Feeds of lasting values now leave islands out instead, and listeners add the holdings up. A holding shows the place of the last parts that came, in vain too, so nothing rotates and an idle team stays quiet.
Other feeds still join islands: a stream's holes are given up in order, and brief values expire within seconds.

A doubt still closes with any neighbour's answer, an emptied one's too. That takes a second disk fault, and a neighbour that has only been away knows no more.

## Values that are called dead

A part says which before it are dead, and its listener acknowledges those without having their successors. A holder of the old value then never sent it.
No present item could carry the cure, so `Fate` is new (`urgent/orphans`). Three other designs were thought through, and not built:

- Acting on "dead" only when nothing else is missing. Behind a relay a busy feed is never whole, so its islands would grow until they expire.
- Acknowledging only held parts once the writer is away. Every outage would have neighbours send all values again.
- Sending such a value a few times blindly. Nothing would show that it has arrived.

At first only holders spoke. But one that had the later part from before the rewrite never hears its value called dead, so listeners now say what they have missed, three times to each neighbour.
Until that has gone round, which takes a few seconds, such a listener can say `in_step` without the value.
