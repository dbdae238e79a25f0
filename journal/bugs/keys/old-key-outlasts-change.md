# The old key outlasted its change

**Found by** a model that read the manual of 0.6.0.

**How it showed.** One robot on which `rille key end` was forgotten let the holder of the old key read and write for good.

**Cause.** Only the operator ended a change.

**Fix.** A node with two keys asks for the team's bulletins, and revokes the old key once each unretired node has named the new one. Frames under the new key would be
better proof, but come only from neighbours. A holder of the old key can forge a bulletin, and so end the change early or keep it open. `rille key end` therefore stays in the procedure.

**Cost.** Bulletins take up to 0.4% of the air while a change is open.

**Test.** `a_change_ends_by_itself_once_every_node_has_the_key`.
