# A relay kept a wait's answer to itself

**Found by** a model tester of the record of requests, as a wait with no answer after 100 s. Random runs of five nodes in a line, with restarts and changing links, then gave one such wait in 660.
Whether the tester's had this cause is not known.

**Cause.** A relay had sent a probe's answer to its origin twice, and both were lost. The origin moved away and asked again through another node. The relay answered in the target's place, but only to the origin, which it took for told.

**Fix.** A question shows that its origin lacks the answer, as its sender does.

**What is left.** Another of those runs took 66 s. A relay three hops from the writer did not pass an acknowledgement on, and a wait asked only its neighbours for that, [until its question went on](../../roles.md#far-acknowledgements). In 660 such runs with time-sensitive values no wait hung, though the tester had seen one.

**Test.** `a_relay_whose_answer_was_lost_sends_it_along_the_way_of_the_next_question`.

The wait for a time-sensitive value [has since been shown](wait-for-survivor-hangs.md).
