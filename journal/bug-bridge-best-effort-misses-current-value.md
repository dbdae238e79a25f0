# A best-effort subscriber never got the current map

**Found by** a model tester of clients and connectors.

**How it showed.** With no fault, some best-effort subscribers of a bulk `latest` topic got nothing. A map that is written once was so never seen.

**Cause.** The bridge publishes a held message once its subscribers have acknowledged a greeting. A best-effort one acknowledges nothing, so the message
went out before it had found the writer.

**Fix.** A writer's first message stays held until three seconds after its last best-effort subscriber was matched, and 15 s after the first at most.
The origin's newer messages of that topic wait with it, to keep their order. Other teammates' do not.

**Cost.** Those three seconds, also for reliable subscribers beside it.

**Left.** A best-effort subscriber that takes longer to find the writer, or that joins after the message went out to another, has to wait for the next.

**Test.** `tests/bugs/fixed/bridge-best-effort-misses-current-value.py`. It uses Fast DDS, on which it failed in five of five runs before the fix. On Cyclone DDS it failed in two of five.
