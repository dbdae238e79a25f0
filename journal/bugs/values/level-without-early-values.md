# `level_with` left out a neighbour's wanted values

**Found by** a model that read the code. The manual and the audit had an exception for it.

**How it showed.** A node gave a key's old value, and said that it had been level a second ago with a neighbour that had shown the new one for 30 s.

**Cause.** Equal digests were taken for proof, and those cover only the tables. A value that is wanted ahead of its turn is listed apart.

**Fix.** A digest also has a sum over those values, and both sums must agree or be empty. It shares the tombstones' varint, so it takes no byte while nothing is early.

**Not taken.** A flag in place of the sum. Neighbours that show the same early values would then not be level until the origin came back.

**Test.** `a_node_is_level_with_a_neighbour_only_once_it_has_that_ones_early_value`, seen to fail without the fix. Its demand that they end level caught a first form of the fix, whose varint was too long to be read.
