# A crash took the records in a subscriber's connection, and they had been pruned

**Found by** a model tester.

**How it showed.** A subscriber was busy while 20 findings came. Its node pruned, and was killed. The subscriber then got 2 to 5 of them, and a gap.

**Cause.** Pruning took a record for read once the node had sent it.

**Fix.** A *checkpoint* follows events within 100 ms. The client passes it by a call when it has handed over all before it, and pruning goes by that place. A client that lags is overtaken as before, once room runs out.
Keeping a fixed tail was not built: a connection can hold more than a small budget.

**Cost.** Up to ten small calls a second for each busy subscription. A program that uses the `.proto` must set `passes_checkpoints` to gain anything.

**Tests.** `pruning_waits_for_what_is_still_in_a_subscribers_connection` failed without the fix. `crash-loses-records-pruned-for-busy-subscriber` fails on the build before, and held in ten runs of ten.
