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

**A far teammate** had no name to give back, so an image that met it first was still raised. The team's standing now has the last ended hold of each of the four nodes that had one last, as the first teammate to take a value has seen it.
It floods with the epoch, so a node that knows the epoch soon knows the name. One that knows neither starts the same epoch again, in which the held value keeps its time, and so stays below its successor.
The greeting could not be mended instead, since only neighbours exchange it. Each name adds 13 bytes to a standing, which a team with faults sends to each new boot. One for each node would not fit a small frame.
What is left needs later faults of four other nodes too, and is beyond the third condition like the rest. The test is `an_image_that_first_meets_a_far_teammate_stays_below_its_successor`.

That limit has since [been removed](ended-hold-is-forgotten.md).
