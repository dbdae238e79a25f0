# A token repeated wanted values beyond the first 1,024

**Found by** a model tester.

**How it showed.** 3,000 wanted values came ahead of a backlog. A subscriber read them, and resumed from its token. It got 1,976 again.

**Cause,** from reading. `EarlyMarks::give` in `crates/core/src/subscription/early.rs` drops marks beyond `MOST_KEYS`.

**Tried, and undone.** c70aaded gave such a value only in its turn. A model tester showed that a replay then lacks those keys, with no gap, for as long as their writer is away. That is worse than a repeat, and `replay-lacks-keys-beyond-1024-wanted` guards against it.
The older value cannot stand in, since reads have shown the newer.

**Fix.** A token keeps a mark for each such value. The low limit had also cleared out the marks of values whose prefix was deleted, which never have their turn. Those now go once the stream has been read to its end.
Merging a token into a cursor took quadratic time in these marks, and is now linear.

**What is left.** A token must fit in a request, so there is still a limit, of 100,000. A named cursor keeps 1,024, as before.
I first raised its limit too. But it is written whole at each acknowledgement: a model tester's eight readers of 30,000 such values had the node write 412 MB in 15 s, and refuse its own writes.
An entry for each mark would spare the disk, but each acknowledgement would still bring all of them, and 100,000 held the node for 0.12 to 0.2 s. That takes acknowledgements that carry only changes.

**Tests.** `token-repeats-wanted-values-beyond-1024`, whose `--cursor` is expected to fail, and `a_token_has_a_mark_for_each_of_many_early_values_until_their_turn_has_passed`.
