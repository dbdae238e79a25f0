# A large bridge file left topics silent

**Found by** a model tester of connectors.

**How it showed.** With 40 topics in a team of eight, 68 of 280 topics got no message under the usual limit of 1,024 open files.

**Cause.** Each takes four. A connection that failed was tried again for ever, as for a node that is down.

**Fix.** The bridge raises the limit as the node does, and refuses to start if the hard one is too low. **Cost.** None.

**Test.** `tests/bugs/fixed/bridge-runs-out-of-files.py`.
