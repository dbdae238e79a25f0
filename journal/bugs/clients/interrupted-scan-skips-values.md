# A signal's exception cost a Python scan or want 1,000 values

**Found by** a model tester of the clients, on 0.8.0.

**How it showed.** A program caught an alarm's exception and read on. The scan ended as if it were complete, without a page of 1,000 keys. A want never gave such a page.

**Cause.** `AsyncScan.__anext__` moves `_start` on before `_take` has kept the page's records. A want's message leaves the wire before `AsyncWant._take` has kept it, and has no number that would show the loss.

**Fix.** As for [subscriptions](interrupted-subscription-skips-records.md). A scan keeps a page and moves its start in one step.

**Test.** `interrupted-scan-skips-values`.
