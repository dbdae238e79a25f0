# Two nodes that took a newcomer for a founder could not be put right

**Found by** a model tester of the operator's tools. It is what [init-after-newcomer](init-after-newcomer.md) had left.

**How it showed.** Two founders were made again from a team file with a newcomer's table and no `newcomers.toml`. They joined each other,
and refused to start once they were given that file.

**Cause.** The list of founders was put right only in a log that had no teammate's record.

**Fix.** It is put right unless a majority of the wrong list has met. Blank disks that are fewer cannot have recovered or voted, and an
acknowledgement between them is true under either list. A majority is still refused, with nothing changed.

**Cost.** None. **Test.** `two_nodes_that_took_a_newcomer_for_a_founder_keep_their_writes_although_they_have_met`.
