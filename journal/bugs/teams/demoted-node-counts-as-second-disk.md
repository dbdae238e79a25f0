# A demoted node counted as a second disk, and was then not asked

**Found by** a model that read the manual and the checker's excuses.

**How it showed.** A writer that had not heard of a demotion called a record replicated on an observer. If the writer then lost its disk, the team gave the record up without that node. The same went for records from before the demotion.

**Cause.** Only the writer's roster decided whose word counts, and inquiries into holes went by the present roles.

**Fix.** A node that knows itself to be a guest says so in its acknowledgements and in its answers about time-sensitive records, and answers only the probes that are meant for an observer. If neither end knows, the copy counts, so it must be safe: the roster lists the demoted, and a hole waits for them as for members. The checker no longer counts a demotion as a lost disk.

**Cost.** After a disk fault, a hole waits for an absent demoted node until that is retired. A roster of 0.6.0 does not list a node that began as a guest, was promoted and was demoted again.

**Test.** `a_demoted_node_is_no_second_disk_to_a_writer_that_has_yet_to_hear_of_that`, `a_record_that_was_replicated_on_a_demoted_node_survives_its_writers_disk`, and `a_demotion_excuses_no_loss`.
