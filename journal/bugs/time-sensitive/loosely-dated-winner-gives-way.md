# A read went back to a beaten value when the winner expired early

**Found by** a model tester, in random teams.

**How it showed.** A rover woke alone, overwrote a teammate's key, and lost power again. Its value was dated as if the sleep had come after it, and so expired early. `get` then gave the teammate's older value on both nodes.

**Cause.** The broken invariant: *a winner beats lower values until it has surely expired.* The board kept that only for a winner that a restart had taken.

**Fix.** Each slot has a time by which its version was written, and beats lower ones for a lifetime from then. That is one rule for both cases.

**Cost.** If a winner came late, a lower value that outlives it is withheld for as long. `get_each_origin` still gives it.

**Test.** `a_value_that_expires_early_does_not_give_way_to_the_one_that_it_has_beaten`.
