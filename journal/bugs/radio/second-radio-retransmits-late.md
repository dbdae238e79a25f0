# Warnings were late on any second broadcast radio

**Found by** a model's review of the structure. With a fifth of the frames lost, 98 of 3,238 deliveries were late, and none with the radios swapped.

**Cause.** One line of `urgent/repeat/timing.rs` indexed a part's times of sending by the node's place, and not by its link. On a later radio it read
the first radio's time, so a lost part still looked new and its retries waited.

**Fix.** Such tables are a `PerLink`, which only a `LinkId` can index. The compiler now refuses the mistake. Teams with one radio are unchanged.

**Tests.** `symmetry::warnings_are_as_timely_on_a_second_radio_as_on_the_first`. CI's swarm of several radios had ignored P6, and each focus now has a limit of late records.
