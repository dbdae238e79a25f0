# `rille resume` for values also let a task be granted twice

**Found by** a model tester of claims, as a lead.

**How it showed.** A node on a lost disk waited for the holder of a task. `rille resume`, given so that it would send its `latest` writes, also
had it vote, and the task was granted again. On a directory that was handed out twice, the same command gave it the other robot's tasks.

**Cause.** One word ended waits with different risks. In 0.4.0 it concerned only values, and programs may call `resume` by themselves.

**Fix.** `resume` concerns only values again. The claims' waits take `rille resume --claims`, which is the call `ResumeClaims`. It ends one wait in a boot. At first it ended one
a call, so a command that was repeated for a directory that was handed out twice also ended the wait for a task's holder.

**Cost.** A node that waits for both takes two commands. Status names each. Both waits of the claims take a restart in between.

**Tests.** `a_repeated_word_about_a_copy_does_not_end_the_wait_for_the_holder`,
`an_emptied_node_waits_for_the_holder_although_the_team_is_set_to_survive_no_fault` and
`a_directory_that_is_handed_out_twice_gives_the_second_robot_no_task_without_the_operators_word`.
