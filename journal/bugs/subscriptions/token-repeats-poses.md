# Tokens and cursors repeated living time-sensitive values

**Found by** model testers of clients and of time-sensitive records.

**How it showed.** A value of a time-sensitive `latest` type came again at each resume, and after each restart of the node, for as long as it lived.

**Cause.** The token's mark of the value's boot was never consulted. It could not be: keys arrive out of the order of their versions, so one
mark would have lost values.

**Fix.** A token has a mark for each key that it has passed: the boot is a hash of the key, and the version is the last one given. Events set
and replace those marks by the usual rule, so cursors and existing clients need no change. A mark goes after twice the type's expiry.
A list kept by the clients was the other design; it would have needed a change of each client and of cursors.

At first each resume gave all marks a new lease, so a token that was resumed often kept dead keys and crowded out new ones. A model tester who read the change showed that
(`token-forgets-newest-keys`). Now the lowest version is crowded out, and a mark whose value is not on the node goes once the node has run for twice the expiry.

**Cost.** A token grows by one mark for each such key, up to 1,024 for each type and origin. Beyond that the oldest keys' values may still come
again. Each event looks through its stream's marks.

**Tests.** `a_token_that_is_resumed_often_keeps_its_newest_keys_and_drops_the_dead`,
`a_token_or_a_cursor_gets_no_living_value_again_and_misses_none` and `a_token_keeps_few_marks_of_time_sensitive_keys`
in `crates/core/tests/calls/subscribers.rs`.

**Cursors.** With 4,000 living keys, an acknowledgement writes 74 kB. That counts against the budget, but is never refused. On a full node with 4 MiB, one, two and four such cursors
at 10 acknowledgements a second took the files to 2.8, 3.0 and 3.6 MB, and no pose was refused (one run each in the core). Each acknowledgement cost the device about 200 kB.
