# A relay kept the task that it had given up

A claim was granted behind a one-way link, and given up. Its node was made a relay before the withdrawal had left. Rivals were then refused for as long as it was one. A saved release or completion waited in the same way.

**Cause.** A relay ran no jobs, and kept its endings for its next role.

**Fix.** It proposes them as an observer would, with a snapshot for each step.

**Tests.** `a_node_that_has_become_a_relay_withdraws_the_claim_that_it_gave_up`, and the searches of a change of role, which had excused it.
