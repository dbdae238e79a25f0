# Another group's frames passed for a mesh's flood

**Found by** `groups_that_never_hear_each_other_both_get_air`, in which one group got six times the other's bulk.

**Cause.** A node that hears few frames on a full channel takes the radio to repeat each broadcast, and lowers its load at once. A group out of range fills the channel in the same way.
The group that sent less saw the larger flood, and so sent still less.

**Fix.** The load falls at once only while fewer than two teammates are out of range. Otherwise the queue lowers it, as it did before pipes.
