# Thousands of `my_tasks` that had timed out froze a node on its return

**Found by** a model tester, who asked once a second out of range.

**Cause.** Nothing ended the inventory of a caller that had left, and each scanned all tasks in one step.

**Fix.** It ends with its call, as a claim with `within` does.

**Test.** `a_list_whose_caller_has_left_is_forgotten`.
