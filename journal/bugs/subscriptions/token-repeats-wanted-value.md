# A token or cursor got a wanted value twice

**Found by** a model tester.

**How it showed.** A subscriber got a value that another program had fetched ahead of a backlog, stored its token, restarted, and got it again.

**Cause.** The value was given at its predecessor's offset, and only the subscription's memory kept it from coming again in its turn. After a deletion it was also given to a subscriber that had not passed its key.

**Fix.** Its event's place is a mark of its key, as for time-sensitive values. The first event behind the value drops that.

**Cost.** A token has a mark for each such value, up to [a limit](token-repeats-wanted-values-beyond-1024.md). Beyond that, and if a deletion comes between its predecessor and it, it can still come twice.

**Tests.** `a_token_or_a_cursor_that_has_had_an_early_value_does_not_get_it_again`. `token-repeats-wanted-value.py` failed in every run for the tester, and holds in ten of ten, also with `--cursor`.
