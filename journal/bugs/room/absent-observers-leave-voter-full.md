# Parts of absent observers' records filled a voter

**Found by** a model tester of roles.

**How it showed.** Three observers left amid a record of 2 MB each, and a voter with 8 MiB refused all bulk writes.

**Cause.** A part went only when its origin was retired.

**Fix.** A node without room drops a part whose rest nobody in reach has. It refuses that run until the origin is back or somebody has more, or its neighbours would send the part again.

**Cost.** The part crosses again when its origin returns.

**Test.** `the_parts_of_records_of_absent_observers_give_way_and_come_again`, and the script of this name.
