# A retired node's host name stayed a problem for good

**How it showed.** A dead robot's name no longer resolved. After `rille retire`, each status still said "Cannot resolve the host name", also after a restart.

**Cause.** The look-ups went by the team file alone.

**Fix.** A retired node's name is dropped. If that node calls, it is still answered where its frames come from.

**Test.** `addresses::the_name_of_a_retired_node_is_no_problem`.
