# An export put a lost disk's time-sensitive records last

**Found by** the record check. The reader had lost its disk too, and was refilled by the restored writer before it met the holder of that writer's lost records. Its replay was right.

**Cause.** `save_boot_order` sorted a stream's boots by their places, and saved a pair only for neighbours that do not name each other. Both the lost boot and the new one name the backup's boot.
The restored disk sends that one's records under its own id, so its place fell between them, and no pair was saved. The export then went by arrival.

**Fix.** The boots are put in the order in which a subscription takes them: each after those that it names.

**Test.** `export-puts-lost-disk-last`.
