# A command without a timeout, and Python's wait for one, hung on a frozen node

**Found by** a model tester, in the code.

**Cause.** Only the node knows the type's expiry, and only the node ended a wait for commands.

**Fix.** The client gives the save its patience and 10 s, and tells the node, which drops a command that it reads later. Python ends a wait 2 s after its timeout.

**Cost.** None.

**Test.** `test_calls_and_waits_end_on_a_frozen_node`.
