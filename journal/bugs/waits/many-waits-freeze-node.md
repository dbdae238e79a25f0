# Opening many waits for a named node froze the node

**Found by** a model tester of waits.

**How it showed.** A program waited for an absent lander to receive each of 8,000 records, which another rover had. While those calls came in, a warning took 6 s to write.
With waits that need probes, 1,000 were enough.

**Cause.** Each new wait had every open wait of its stream judged again, if any teammate had acknowledged it. A named wait stays open beyond that, so the time was quadratic.

**Fix.** A new wait changes nothing for the others, so only it is judged.

**Cost.** A wait behind one that is stuck on a confirmation or a probe is answered at the next tick, within 0.5 s. Each tick, and each commit or acknowledgement of the stream, still looks at all such waits once.

**Test.** `tests/bugs/fixed/many-waits-freeze-node.py`, which goes by the node's processor time.
