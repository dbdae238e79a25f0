# A node that took the second newcomer for a founder could not be put right

**Found by** a model tester of the operator's tools. It is what [two-remade-nodes-are-stranded](two-remade-nodes-are-stranded.md) had left.

**How it showed.** The team file had a table for only the later of two newcomers. A founder was made again from it without `newcomers.toml`, saved a record, and
refused to start once it was given that file.

**Cause.** The wrong list of founders had to be a prefix of the team.

**Fix.** Its further names may be any of the newcomers, if the log has records of true founders alone. Their places are the same in both lists.

**Cost.** None. **Test.** `a_node_that_took_the_second_newcomer_for_a_founder_keeps_its_writes`.
