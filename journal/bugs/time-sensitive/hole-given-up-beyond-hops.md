# A node beyond a type's hops gave up a hole

**Found by** the swarm: `living` 111005118.

**How it showed.** A node got the end of a stream while it was two hops from the origin, and then moved to three, with `hops = 2`. It told a gap for living records, which it got on coming nearer.

**Cause.** A holder called itself drained once the asker had all that it would send, and beyond the hops it sends nothing.

**Fix.** The hops play no part in that answer.

**Cost.** Such a node repeats its question every 2 s until it comes nearer, or the records expire.

**Test.** `regressions/living-111005118.toml`. Its own seed stopped showing when frames changed. Of its seeds 1 to 600, four failed shortly before the fix, and none after it. `living-111005118-59.toml` has seed 59, which fails on 498930fe with the fix taken out.
