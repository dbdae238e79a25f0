# `team change --add` with another address kept the old one

**Found by** a model tester of the operator's tools.

**How it showed.** Repeated after a typo in the address, it said `changed`, and every file kept the first address.

**Cause.** The node put the stored address in place of the requested one, and the roster compared only names.

**Fix.** The requested address reaches the roster, which refuses another one and says how to move a node.

**Cost.** A script that repeats the call must repeat its address, or leave it out.

**Tests.** `a_newcomer_is_not_added_again_at_another_address`, and `a_newcomer_starts_no_epoch_until_its_disk_is_replaced`.
