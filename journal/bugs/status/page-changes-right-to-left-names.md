# The team's page changes right-to-left names

**Found by** a model tester.

**How it showed.** The words of a Hebrew and a Persian task were in the wrong order. A name that was copied from the page had two invisible U+200E marks, so a second node's claim of it was granted.

**Cause,** from reading. `build` in the page's `parts.js` adds the mark after each run of such letters.

**Fix.** Each run of such words, with the digits and signs between them, is an isolated element, and the text is unchanged.

**Test.** `test_a_right_to_left_name_keeps_its_order_and_is_copied_as_it_is` in `python/tests/test_view.py`.
