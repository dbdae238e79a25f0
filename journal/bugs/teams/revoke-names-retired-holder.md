# `revoke` named a retired node as the holder

**Found by** a model tester of claims.

**How it showed.** After `retire` was done and `claims` showed the tasks as free, `revoke` answered that it had taken one
from the retired node, or with a lower fencing number that this node held it.

**Cause.** A retired node stays in the task's value until the next round, and only claims allowed for that.

**Fix.** A revocation frees such a task whatever its terms, and answers that it was free.

**Cost.** None.

**Test.** `a_retired_nodes_task_is_free_to_a_call_that_would_take_it_away`.
