# A restart put a raised value above a teammate's successor

**Found by** a model tester who reviewed [the fix that keeps raised versions](bug-restart-after-restamping-expires-records.md), which caused it.

**How it showed.** A new disk's "go" and a pose were raised. A teammate read "go" and wrote "stop". After the first node's clean restart, all nodes read "go" again.

**Cause.** The teammate's echo named the pose's raised version. The pose had expired, so no survivor had that version, and the node took its own last boot for a lost past.

**Fix.** An echo does not raise a value that an earlier boot has raised. A lost value of its own key still does.

**Cost.** If a teammate that is met later knows a higher past, such a value stays below that, and a token that has read that past skips it.

**Tests.** `a_restart_does_not_raise_a_value_again_above_its_successor` fails without the fix. `tests/bugs/fixed/restart-raises-value-above-successor.py` is the tester's script.
