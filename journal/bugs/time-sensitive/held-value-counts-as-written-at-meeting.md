# A held value counted as written at the meeting

**Found by** reading.

**How it showed.** A node that had lost its disk wrote a time-sensitive key, and a teammate wrote it a second later. The node then first met one that was behind too. The earlier write won, and no read reported a conflict.

**Cause.** Such a greeting starts no epoch. Only a copy in a new epoch kept its time, and any other got the wall clock's.

**Fix.** A held value always keeps its time, unless it must pass what the greeter has of the lost past. One that then needs no other version is not written again at all.

**What the old rule got right.** A robot whose clock was set between the write and the meeting still beat its lost past. So without an epoch, the value is dated by the present wall clock less its age, if that is over a second later.

**Tests.** `a_held_write_keeps_its_time_if_the_first_teammate_is_behind_too` and `a_clock_that_is_set_before_that_meeting_dates_the_held_write`.
