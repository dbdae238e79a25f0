# The bridge dropped warnings by a former `max_rate`

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** The rate was raised from 2 to 50 and the nodes restarted. 23 of 100 warnings arrived.

**Cause.** The bridge read the types once.

**Fix.** It takes `max_rate` and `expiry` from the status that it reads every 2 s. A publisher's lifespan cannot change, and stays.

**Cost.** None.

**Test.** `tests/bugs/fixed/bridge-keeps-old-max-rate.py`.
