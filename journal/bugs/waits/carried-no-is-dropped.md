# A carrier dropped the answer "no"

**Found by** the project's own notes.

**How it showed.** A wait for a node that has a gap for its record never ended, if only a carrier linked the two.

**Cause.** The origin's next question replaced the answer before the carrier had told it, and an answer to an older question was ignored.

**Fix.** An answer replaces any question about the same record. A question replaces it only once its sender has been told the answer.

**Cost.** None.

**Test.** `a_carrier_brings_word_of_a_gap_although_it_first_hears_the_question_again` failed without the fix.
