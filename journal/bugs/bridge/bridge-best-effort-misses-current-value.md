# A best-effort subscriber never gets the current map (open)

**Found by** a model tester of clients and connectors.

**How it showed.** With no fault, some best-effort subscribers of a bulk `latest` topic got nothing. A map that is written once was so never seen.

**Cause.** The bridge publishes a held message once its subscribers have acknowledged a greeting. A best-effort one acknowledges nothing, so the message
went out before it had found the writer.

**Tried, and undone.** Commit 80158f4c held a writer's first message until three seconds after its last best-effort subscriber was matched. A model tester who reviewed it showed two worse faults, both for
reliable subscribers beside a best-effort one. They got none of the messages of short-lived latched publishers, and no map at all while best-effort subscribers kept coming and going.
Publishing at once, and again later for best-effort subscribers alone, was not tried.

**Test.** `tests/bugs/open/bridge-best-effort-misses-current-value.py` is expected to fail. It is a race. With six topics it failed in seven of nine runs on Fast DDS, and in two of five on Cyclone DDS.
So it has 20 topics on Fast DDS, and failed in six of six.
