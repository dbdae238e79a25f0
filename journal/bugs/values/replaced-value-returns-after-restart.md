# After a restart, a node reads a time-sensitive value that it had seen replaced

**Found by** a model tester who reviewed the fix of [known 9](../time-sensitive/known-9.md).

**How it showed.** a wrote "go", and b replaced it with "stop". When a's process restarted alone, a read its own "go" again, which that fix had caused.
When b rebooted, it read the "go" that a sent again, as it always had.

**Cause.** A restart takes the winner of a key and brings a loser back. A floor hid only values of its own origin, and a node's own values had none.

**Fix.** Own values that live over 10 s get floors, in the commit of the write. For one lifetime after the start, a read of a key's winner gives
nothing below any origin's floor, and says that it is not in step. Briefer types have no floors, so an own survivor is never given as the winner.
`get_each_origin` and subscriptions give each origin's values, as before.

**Cost.** A table entry for each own key of such a type, which a write needs room for. A value that lost is withheld for up to a lifetime even if the winner has expired.

Types of 10 s or less have since got [traces](../time-sensitive/brief-loser-returns-after-restart.md) instead of that rule.

**Tests.** `no_read_goes_back_to_a_value_whose_successor_a_restart_has_taken`, and in `tests/bugs/fixed`, `own-replaced-value-returns-after-restart.py`
and `rebooted-writer-reads-value-it-replaced.py`.
