# A restored cursor repeated records that were acknowledged on it

**Found by** a model tester.

**How it showed.** A program acknowledged its token on a restored node. The cursor then gave five records again, and the token itself none.

**Cause.** The disk did not know the token's boot, so the cursor kept its old mark inside an earlier one. A mark of a parent counts as one of its end.

**Fix.** The old mark goes if the new one's link shows that it is on the same chain, and that the token has dropped marks before it.

**Cost.** Like the token, the cursor then waits until a teammate has told of that boot.

**Test.** `a_restored_cursor_repeats_nothing_that_a_token_of_unknown_boots_has_passed`, and the script of this name.
