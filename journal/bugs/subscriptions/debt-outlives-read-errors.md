# A debt stayed in a token after read errors

**Seen.** A token was stored between a deletion and the value that follows it. It resumed while reads failed, and that value was replaced. At its next resumption it got the newer value again.

**Cause.** Only an event takes a debt out of a token. With nothing owed and nothing read in advance, the subscription moved on without one, and the debt later passed for the successor.

**Fix.** Each debt ends with an event. Where no value is left for that, it is a gap.

**Not taken.** The deletion again would be a repeat too, and so would the values behind it. To refuse the subscription would hold up its other types.

**Tests.** `hops-150001`, and `a_value_comes_once_if_it_replaces_one_that_is_owed_after_a_deletion_and_cannot_be_read`.
