# Living records became a gap while an absent teammate had them

**Found by** a model tester. A subscriber got 0-2, a gap and 6-8 once their origin was retired or wiped. A teammate brought 3-5 eight seconds later.

**Cause.** The origin's word, or its retirement, closed a feed's holes.

**Fix.** Every neighbour answers the question about a hole, with the nodes that it has been told of. The hole closes once those cover all voters and members.
Waiting without end would lose the records behind it as well, so it also closes 3 s before the first of those expires.

**Cost.** Those records wait that long for an absent teammate, or for one beyond the type's `hops`. A later boot's records do not, and a subscriber that gets one of those first is still told of a gap.

**Tests.** The last of `urgent/air/marks.rs`, and `retirement-skips-alerts-that-teammate-has.py`.
