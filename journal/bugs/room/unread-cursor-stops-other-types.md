# An unread cursor stopped other types

**Found by** a model tester of the store.

**How it showed.** Once its type had filled both nodes, neither could write another type of that urgency.

**Cause.** An unread type was held back only when its whole class had no room, and own writes never.

**Fix.** It stops a sixteenth of the budget before key records would: on the cursor's node, and on a writer whose neighbour refuses it while having room for others.

**Cost.** Such a type has that much less room. A writer further away still fills with what it owes, as do the nodes in between.

**Test.** The script of this name.

**That fix was incomplete,** and the script failed once in CI. A fast writer can be full by the time it hears of the refusal, and what it owes then never drains. With either node paused at random, it failed in 2 runs of 36.
Now a type leaves a 64th of the budget while a neighbour with room is an eighth behind in it. A writer whose neighbour is out of range still fills up.
At first it left that sixteenth, and failed in 1 run of 96. A model tester showed that mission-critical records were then refused before key ones: `backlog-of-findings-stops-findings`.
`a_writer_that_outruns_the_air_leaves_room_for_other_types_when_a_cursor_stops_its_own` fails without that.

The same tester then showed two more regressions of that rule, both of key types: pruning, and a carrier that gives way, free room only up to their usual limit. An 8 MB record stayed refused beside 77 MB of history.
So it now holds only for mission-critical types, whose margin lies below that limit. For key types the bug is open. With the 64th, the paused script held in 72 runs of 72.
