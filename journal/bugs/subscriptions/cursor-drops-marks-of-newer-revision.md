# A cursor dropped the marks of a type that its node had yet to get

**Found by** a model, by reading the code.

**How it showed.** A node that lacked a revision acknowledged a token from a node that had it. Once it had the added type, its cursor gave that type's records again.

**Cause.** Marks of a type that the team file lacks were kept under the type's number on the disk, and this type had none.

**Fix.** They are kept by name. Entries by number are still read.

**Test.** `a_cursor_keeps_the_marks_of_a_type_that_its_node_has_yet_to_get`.
