# A missed value kept a restarted node out of step

**Found by** a model tester of records.

**How it showed.** The team had missed one value, and its writer could no longer fill that hole. A teammate that restarted had all its neighbour's values, and its reads never said `in_step`.

**Cause.** A neighbour answered the question of the level only once the asker's frontier had passed all its values.

**Fix.** Islands count too, and a feed of lasting values no longer passes holes off as filled ([copies](../../copies.md)).

**Cost.** Beyond eight holes, some parts are sent in vain once.

**Test.** `neighbours_even_out_and_are_in_step_behind_holes_that_nobody_fills`, and the script of this name.
