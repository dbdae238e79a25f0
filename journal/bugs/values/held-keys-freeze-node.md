# A node with many held keys stood still for seconds

**Found by** a model tester of values.

**How it showed.** A node wrote 60,000 keys of one byte on a new disk. When it met a teammate, a warning took 5.6 to 7.9 s to write.

**Cause.** A turn of copying was limited only by bytes, so it took some 45,000 values, and for each it summed the whole queue of writes to find the room.

**Fix.** A turn finds the room once, and takes at most 2,048 values.

**Cost.** More turns, each of which looks through the node's own values once.

**Test.** `many_held_values_are_copied_a_few_at_a_time`.
