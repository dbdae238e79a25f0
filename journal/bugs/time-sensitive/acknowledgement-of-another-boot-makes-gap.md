# An acknowledgement of one boot was taken for another's, and made a gap

**Found by** the swarm: `living` 181, in which a writer restarts 40 times behind lossy relays. The file showed it with 14 of 150 seeds.

**Cause.** A holding names no boot while its feed grows. A relay took one of an earlier boot's feed for the present one's, believed that the listener had everything, and told it that nobody could fill its hole.

**Fix.** The holding of a lasting feed names its boot if the origin is out of range, or the node has several feeds of that stream. A node that asks about a hole always is in one of those cases, or hears a later boot.

**Cost.** About six bytes in each frame, for each such feed, until it has been quiet for 2.5 s.

**Test.** `regressions/living-181.toml`, with a seed that fails without the fix. None of 300 seeds fails with it.
