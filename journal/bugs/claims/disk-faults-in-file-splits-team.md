# Another `disk_faults` in one team file cut its node off

**Found by** model testers of claims and of the operator's tools.

**How it showed.** After `team change --disk-faults`, a node whose file was brought into line exchanged nothing with the rest.

**Cause.** The digest that starts a session covered the file's number. Only claims depend on it, and only on the number in force.

**Fix.** The digest leaves it out. Each claim message says the sender's number, in the byte that said whether it has recovered.
A node counts no vote or reply of a node whose number in force differs, and status names it. Only dropping the digest would
have let one wrong file and one lost disk grant a task twice.

**Cost.** None in bytes. Stored claim messages are read as before.

**Tests.** `a_lower_number_in_one_team_file_does_not_let_its_node_vote_early` and
`team_files_may_differ_above_the_number_that_a_change_has_set` in the claims, and
`another_number_of_disk_faults_in_a_team_file_stops_no_record` in the core's calls.
