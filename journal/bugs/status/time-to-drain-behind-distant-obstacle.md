# Status gave a time to drain behind a distant obstacle

**Found by** a model that read [the first fix](time-to-drain-for-bytes-that-cannot-flow.md).

**How it showed.** A relay two hops away lacked a type, and the writer said that it would drain in 1.7 s. It said "stalled" only after 10 s and more, and by the code not at all while another type had a backlog.

**Cause.** Bytes counted as flowing until they had stood still for long enough. A node cannot see an obstacle beyond its neighbours, so that was a guess.

**Fix.** A type flows to a far teammate only once that has acknowledged some of it. Until then the time is unknown, and status says so. An acknowledgement stays evidence for as long as a standstill would be excused, so a trickle beside a backlog hides no time.

**Cost.** A healthy line of five gives no time in a backlog's first 3 to 4 s. The same goes for each write of a rarely written type.

**What is left.** An obstacle that arises while bytes flow shows only after that standstill, since word of it must travel.

**Not taken.** Asking for the team's bulletins, which name the obstacle. They take air, and the first answer would still come without them.

**Tests.** `a_distant_obstacle_never_leaves_a_time_to_drain`, seen to fail without the fix, and `a_far_backlog_keeps_its_time_to_drain_beside_a_trickle_of_another_type`.
