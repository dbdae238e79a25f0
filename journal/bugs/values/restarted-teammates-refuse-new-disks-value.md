# Restarted teammates acknowledge a new disk's value, and never show it (open)

**Found by** a model tester who checked a record of clients' calls.

**How it shows.** A new disk writes a time-sensitive key below its past's version. Teammates that have restarted since they had the old value give none, with `in_step` false, though `wait_received` is true. Writing the key again mends it.

**Cause.** `load_floors` restores the key's floor, but not `Versions::highest`. So the board refuses the value, and no greeting tells the origin to raise it.

**Why it stays.** It was not reached. A floor does not name its boot. If it counted as a lost past, a late frame of the running boot would have that boot's values raised, perhaps above a teammate's successor.

**Test.** `tests/bugs/open/restarted-teammates-refuse-new-disks-value.py` is expected to fail.
