# A restored node hid its confirmed value

**Found by** a model tester of records.

**How it showed.** The team had missed one value, and its writer could no longer fill that hole. After a restore, that writer's reads lacked an own value that was on its disk and on both teammates.

**Cause.** A neighbour answered the question of the level only once the asker's frontier had passed all its values. The doubt of a restored disk waits for that answer.

**Fix.** As for [the restarted node](missed-value-keeps-restarted-node-out-of-step.md).

**Cost.** The same.

**Test.** `a_restored_node_shows_its_confirmed_value`, and the script of this name.
