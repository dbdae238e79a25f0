# A claim that timed out while its grant was being synced stayed held

**Found by** a model tester, who paused the node amid claims with a timeout.

**Cause.** The state machine ended the call before the commit that carried its answer began. So for a whole fsync, giving up was ignored.

**Fix.** Such a claim keeps its job until the core says that the grant is durable (`hand_over`). Its answer then goes to the driver with no commit between. The driver reads cancellations first after a stall.

**What is left.** A pause that begins between that hand-over and the socket still leaves the task held: 3 of 160 pauses in one run, and none in another. The script is expected to fail.

**Cost.** A deadline that falls within that fsync now gives the claim up.

**Tests.** `a_claim_can_be_given_up_while_its_grant_is_being_synced`, and `unsynced_grant` in the search of withdrawals.
