# An export puts a lost disk's time-sensitive records last (open)

**Found by** the record check. The reader has lost its disk too, and is refilled by the restored writer before it meets the holder of that writer's lost records. Its replay is right.

**Probable cause.** `save_boot_order` sorts a stream's boots by their places, and saves a pair only for neighbours that do not name each other. Both the lost boot and the new one name the backup's boot.
If that one's place falls between them, as when the restored writer has dated it loosely, no pair is saved. The export then goes by arrival.

The script passes, 2 runs of 2, when the backup has no record. The places themselves were not looked at.

**A cure that was not built.** Pair each boot with the nearest earlier one where neither names the other, at a bounded cost. Or keep a named boot's place before those that name it.
