# Among hidden nodes, broadcasts kept the air from fast links

**Found by** a model's study of the air.

**How it showed.** A yard of ten nodes delivered 14% where about 61 are possible.

**Cause.** Short mission-critical records were always broadcast, and lifted the limit on all broadcasts. Pipes had windows of two frames, and their prices never counted.

**Fix.** [Several steps](../../hidden-pipes.md#the-steps), all between guarded slots.

**Cost.** More frames collide, and the slowest thousandth of the poses takes about 40 ms longer.

**Test.** `mission_critical_records_do_not_keep_the_air_from_fast_links`. Its runs had 3.2 Mbit/s on 338cd33d, and it demands 5.
