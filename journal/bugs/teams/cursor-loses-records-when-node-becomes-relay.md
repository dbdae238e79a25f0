# A cursor lost its records while its node was a relay

**Found by** a model tester of roles.

**How it showed.** A member was a relay for a while, and its cursor then gave 0 of 55 unread records.

**Cause.** A carrier lets go of all that the keepers have. Only a change of `to` noted what was to be kept for readers.

**Fix.** A change to relay notes it too. The node saves its last role, so that the same holds when damage takes its roster back. What is kept goes only when the keepers have it as well.

**Cost.** None measured.

**Test.** `a_cursor_keeps_its_records_while_its_node_is_a_relay`, and the script of this name.
