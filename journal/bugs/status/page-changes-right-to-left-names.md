# The team's page changes right-to-left names (open)

**Found by** a model tester.

**How it showed.** The words of a Hebrew and a Persian task were in the wrong order. A name that was copied from the page had two invisible U+200E marks, so a second node's claim of it was granted.

**Cause,** from reading. `build` in the page's `parts.js` adds the mark after each run of such letters.

**Test.** None.
