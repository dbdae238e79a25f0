# A held value was lost if its hold ended before it was revived

**Found by** the swarm: `living` 339, 468 and 507, and `restarts` 72090.

**Cause.** A value written after a fault is held. After a second `chown -R` or a power cut it is revived only once a teammate has been met, and that meeting ends the hold. Its floor was then raised without it, and kept it out.

**Fix.** The table notes the floor's new version, and the survivor gets that.

**Cost.** A value in a backup that was made during a hold now beats its successors, as [the conditions](../../../docs/reference/promises.md#which-value-wins) allow. A full disk makes no such note.

**Test.** `a_value_that_is_written_between_two_suspicions_is_delivered`.
