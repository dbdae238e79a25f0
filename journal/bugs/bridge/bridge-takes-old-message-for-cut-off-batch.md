# An old message could pass for a batch that a crash had cut off

**Found by** a model tester of the clients and the bridge, by reading. It was not shown on real processes.

**Cause.** After an unknown outcome the ledger looks for the batch's first payload among the records since a token. While a node is refilled, those include messages of its earlier boots.

**Fix.** Only a record of the boot in which the write began, or of the current one, counts. **Cost.** A status call for each batch.

**Test.** None shows the loss. `bridge-drops-at-node-crash` and `bridge-stop-loses-waiting-messages --frozen` show that a saved batch is still found.
