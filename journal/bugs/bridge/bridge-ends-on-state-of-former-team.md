# A former team's state ended the bridge

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** In a team made anew with fewer nodes, the bridge ended with `unknown node` at each start.

**Cause.** The stored token of a topic's arrears named every origin of the former team.

**Fix.** Only the marks of the topic's own teammate are used.

**Cost.** After a restart with arrears, the other origins' records are read and skipped once more.

**Test.** `tests/bugs/fixed/bridge-ends-on-state-of-former-team.py`.
