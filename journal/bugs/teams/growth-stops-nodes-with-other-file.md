# An accepted `--add` made other nodes exit

**Found by** a model tester of claims.

**How it showed.** A node exited when the team grew, and at each later start: if its team file gave the newcomer's address to a
founder, or if other files had filled its disk. By reading, a growth also put an edited team file and key into effect early.

**Cause.** A node wrote `newcomers.toml` unchecked, read its whole directory again, and ended on any error in either.

**Fix.** It checks the newcomers against the files that it started with, and writes the list only if they fit. While that fails
it goes on with its old team, says why in status, and tries again. Whatever fails in opening again after a growth is retried too.

Going on with the larger team although the list cannot be written was rejected: the log would then hold records of a node that
the directory does not list, and the next start would be refused.

**Cost.** Such a node exchanges nothing with the newcomer, and its team gives up no lost record, until the cause is gone.

**Test.** `a_growth_stops_no_node_that_cannot_take_it_up_and_reads_no_edited_file`, on real processes.
