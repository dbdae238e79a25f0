# A node that keys had filled took no teammate's deletion

**Found by** a model, while fixing `in_step` on full nodes.

**How it showed.** It kept the deleted value, and stayed full and out of step.

**Cause.** A deletion is a record, and nothing is sent to a node that has no room for those.

**Fix.** The walk of a neighbour's tombstones shows the full node what it lacks. It asks for a copy, is told the tombstone's id and version, and makes the record itself from the key of the value that this deletes.
At first that took a node which had said that it is full. A model tester showed that values stop coming before that (`full-node-keeps-deleted-values.py`), so it now takes any that has no room for writes of the type.

**Cost.** A new item on the wire.

**Tests.** `a_node_that_keys_have_filled_takes_a_teammates_deletion`, which was an expected failure before.
