# A want that was not read kept every key that changed

**Found by** a model, by reading the code.

**Cause.** Its set of changed keys had no limit, and kept keys that had long been deleted by prefix.

**Fix.** Beyond 16,000 it forgets them, and reads all its keys once more when its program goes on. Such a pass finds little to give, so one answer now looks at 4,000 keys at most.

**What is left.** A want remembers the version of each key that it has given, or that pass would repeat them. The node's own table has more for each of those keys, and both end with the deletion of a prefix.

**Tests.** `an_unread_want_keeps_few_changed_keys_and_then_reads_all`, and `a_want_that_was_not_read_while_very_many_keys_changed_gives_each_change_once`.
