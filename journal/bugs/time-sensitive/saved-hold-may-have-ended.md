# A saved hold was raised after its end, or not raised before it

**Found by** the swarm (`keys` 108002760, `restarts` 111004290), and by reading.

**How it showed.** An image from during a hold was put back, and its values were raised above their successors. After a second noticed restore, a held value was not raised, and lost to the lost past.

**Cause.** A node could not tell whether the hold on its disk had ended since, and guessed by whether it had noticed a restore.

**Fix.** Each such hold has a name, which greetings carry. A teammate saves it once it has taken a value from that boot, and gives it back. The values of a hold that has ended keep their versions.
After a noticed restore, one that is not known to have ended is raised if the teammate's higher version has the earlier time.

**What would not do,** by reasoning. If the greeting alone counted as the end, a crash before the next commit would leave the values unraised. The clock alone cannot decide for an unnoticed image, since a plain restart in a hold must be right with any clocks.

**What is left.** The first teammate may have had the successor only through relays, or not at all. Its disk and the image are then the same as if the hold had never ended and the higher version were of the lost past.
The node could only wait for the whole team, which P6 forbids. The promise's third condition covers that.

**Cost.** 4 to 6 bytes in each echo from or to a node that has had a disk fault, and up to 9 more where a frame's echoes differ in that.

**Tests.** The two scenarios, and `urgent/air/holds.rs`, whose first two failed before the fix.

**A new log** saves no hold, so its image was still raised (`disks` 111027781, which stopped showing when frames changed). Its hold's name follows from the boot that ends it, so it looks for the name among its boots with living records.
The test is `a_value_in_the_image_of_a_new_log_stays_below_its_successor`.
