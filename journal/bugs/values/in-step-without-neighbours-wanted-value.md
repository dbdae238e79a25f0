# A full node says `in_step` without its neighbour's wanted value

**Found by** a model tester, in a random team. It takes no fault, and 0.8.0 has it too.

**How it showed.** A neighbour had fetched a new tile ahead of a backlog, and its writer had left. A full node beside it gave the old tile with `in_step` true, for good.

**Cause.** `follow_lag` compared only the prefixes of runs, and an early value lies beyond those. A full node takes none.

**Fix.** A node tells its full neighbours the sum of its early values. One that is full, and lacks any bytes of the type, is late once a neighbour's sum has been neither 0 nor its own for 10 s.

**Cost.** A full node that lacks other bytes of the type also says that it is not in step if it has had those values in their turn. At first any full node did, even their writer, as a second model read in the code.

**Test.** `a_full_node_is_not_in_step_without_a_neighbours_early_value`, `a_full_writer_stays_in_step_beside_a_neighbour_that_has_one_of_its_values_early`, and `in-step-without-neighbours-wanted-value`.
