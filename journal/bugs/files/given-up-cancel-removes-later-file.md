# A cancel or send that was given up overtook a later send

**Found by** a model tester.

**How it showed.** After a pause of the node, 5 to 18 of 120 later files were cancelled or lost their name.

**Cause.** The calls on files had no order.

**Fix.** A removal and an upload's last piece carry `sent_us`, and are ordered by type and name as writes are by key.

**Cost.** Nine bytes in each local request.

**Test.** `given-up-cancel-removes-later-file`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
