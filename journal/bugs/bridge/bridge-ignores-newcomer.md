# Running bridges never published a newcomer's topics

**Found by** a model tester of connectors.

**How it showed.** After `rille team change --add`, the newcomer's records reached the node and no subscriber.

**Cause.** The routes were made once, from the status at the start.

**Fix.** The bridge asks for the status every 2 s, and starts flows for new nodes beside the running ones.

**Cost.** That call. **Test.** `tests/bugs/fixed/bridge-ignores-newcomer.py`.
