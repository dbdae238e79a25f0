# A value that was raised above a lost past beat the write that had replaced it

**Found by** a model tester of fixes.

**How it showed.** A new disk wrote "go" under a low version, and a teammate read it and wrote "stop". A third node then told the first of its past, and all read "go".

**Cause.** `outrank` raised every living own value above all versions, whether or not it still won its key.

**Fix.** A value is left as it is if it has lost to a teammate's that may have been written after it, or to a floor of one. It is still raised if the past of its own key comes back above it, since that would beat both.

**Cost.** None measured.

**Still open.** The origin may not have heard of the successor when it raises its value. A greeting does not say which keys the past has written, and a subscriber that has read the past withholds lower values of any
key, so they cannot all be left low. Its expected failure is `a_value_still_goes_above_a_successor_that_its_origin_has_not_heard_of`.

**Test.** `a_value_does_not_go_above_the_teammates_that_has_replaced_it` in `crates/core/tests/calls/urgent/air/low_versions.rs`.
