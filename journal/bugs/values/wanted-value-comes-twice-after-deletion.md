# A wanted value came twice after an older deletion

**Found by** a model tester.

**How it showed.** A subscriber got a deletion, then a later value of that key which a want had brought early, and the same value again in its turn.

**Cause.** The values that follow a deletion have its place. An early value needs its key's mark, and an event has only one.

**Fix.** It is no part of the deletion's debt, and comes after that with its own mark. A resumed subscription finds it due if its token has passed the deletion and the older value.

**Cost.** Each new subscription looks up the early values of its types.

**Tests.** `an_early_value_that_follows_an_older_deletion_comes_once_wherever_the_token_is_stored` failed without the fix. `wanted-value-comes-twice-after-deletion` held in ten runs of ten.
