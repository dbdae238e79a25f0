# After a restore, a subscriber never got a current value

**Found by** a model tester who followed up leads.

**How it showed.** A subscriber passed a value that was superseded. A restore took the successor, and the value was current again. A cursor never
got it, nor did a token if the node had restarted once more.

**Cause.** Places in `latest` streams were dropped only from tokens, only in the boot that noticed the fault, and once it had caught up only
for its own streams. A lost deletion makes other origins' values current again too.

**Fix.** The disk has an *incarnation*, a random number that changes whenever it turns out to have lost something. Each subscription's
first token has a stamp with it for each type. Places in `latest` streams count only under the present stamp, for tokens and cursors alike.
Saving a flag "was behind" would not do: it cannot tell a token that has been rewound from one that has not, so values would repeat at
every start.

**Cost.** One table entry, and one more mark for each type in a token. After a fault every current value comes once more, of all origins.
Resuming again while the node catches up no longer repeats them each time. A client made from the `.proto` must take the `start` token,
or it gets them at each start.

**Tests.** `a_subscriber_gets_the_values_that_a_restore_has_made_current_again` in `crates/core/tests/calls/subscribers.rs`.
