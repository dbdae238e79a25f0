# A deleted value is delivered after the deletion's receipt (open)

**Found by** the swarm.

**How it showed.** In [seed 353 of the prefixes' focus](../../prefixes.md), a subscription gave a value after the receipt of its deletion. Only the project's clients hold such a value back.

**Cause,** from reading. The node cannot show a deletion while its disk fails to read that back, and gives the older value meanwhile.

**Test.** None. The checker counts from when the node has shown the deletion.
