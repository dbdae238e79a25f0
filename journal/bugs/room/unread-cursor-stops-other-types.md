# An unread cursor stopped other types

**Found by** a model tester of the store.

**How it showed.** Once its type had filled both nodes, neither could write another type of that urgency.

**Cause.** An unread type was held back only when its whole class had no room, and own writes never.

**Fix.** It stops a sixteenth of the budget before key records would: on the cursor's node, and on a writer whose neighbour refuses it while having room for others.

**Cost.** Such a type has that much less room. A writer further away still fills with what it owes, as do the nodes in between.

**Test.** The script of this name.
