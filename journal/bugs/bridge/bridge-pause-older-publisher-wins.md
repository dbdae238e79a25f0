# After a pause of the bridge, the older of two publishers' messages won

**Found by** a model tester of connectors.

**How it showed.** Two programs published on a `latest` topic while the bridge was stopped for half a second. In 16 of 40 rounds the node kept the older message.

**Cause.** RustDDS hands waiting messages over in the order of their publishers' GUIDs. [The first fix](bridge-two-publishers-old-wins.md) only kept them from waiting for the node.

**Fix.** The bridge takes all that are ready, and merges them by their source time stamps. **Cost.** None.

**Test.** `tests/bugs/fixed/bridge-pause-older-publisher-wins.py`.

**Open again.** It showed in 1 of 20 rounds of one CI run, and was not traced, so the script is now in `tests/bugs/open`. The merge orders only the messages of one take, and DDS may have given the older one in a later take.
