# A restart put a raised value above a teammate's successor

**Found by** a model tester who reviewed [the fix that keeps raised versions](restart-after-restamping-expires-records.md), which caused it.

**How it showed.** A new disk's "go" and a pose were raised. A teammate read "go" and wrote "stop". After the first node's clean restart, all nodes read "go" again.

**Cause.** The teammate's echo named the pose's raised version. The pose had expired, so no survivor had that version, and the node took its own last boot for a lost past.

**Fix.** The disk keeps the highest version that it has raised a record to, and a later boot ignores echoes up to that. The first fix [ignored too many](raised-value-stays-below-later-past.md).

**What is left,** by reading. A record that is written after the raise, but before the new epoch has begun, can still be taken for a lost past once it has expired.

**Tests.** `a_restart_does_not_raise_a_value_again_above_its_successor` fails without the fix. `tests/bugs/fixed/restart-raises-value-above-successor.py` is the tester's script.
