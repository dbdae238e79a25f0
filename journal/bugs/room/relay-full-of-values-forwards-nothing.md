# A relay that was full of values forwarded nothing

**Found by** a model tester of roles.

**How it showed.** 6 MB of values filled a relay of 4 MiB, and 0 of 10 mission-critical findings crossed it in 120 s.

**Cause.** Transits of values took the relay's last room, and stayed. Carried bytes could use only the room for moving in step, which lies above the transit's.

**Fix.** A relay needs no transit for what it carries, since it sends bytes on as they come. It takes a window of each run, a sixth of the room that is left, so there is always room for one more. Values leave a sixteenth of the budget for that, and key records a quarter of this.

**Cost.** A relay holds fewer values, by a sixteenth of its budget. Values beyond its room still do not cross.

**Test.** `a_relay_that_is_full_of_values_forwards_records`, and the script of this name.
