# `held()` listed a teammate's task from a disk that was known to be behind

**Found by** a model tester. A client had shown the node that its disk was an old image, and reads said so.

**Cause.** The claims were told of the disk only at the start. And the doubt that a teammate raised was not saved.

**Fix.** Both call `find_behind`, which is saved until the node has recovered. It also keeps endings from being called saved.

**Tests.** `held-answers-from-disk-known-to-be-behind` and `a_disk_that_is_found_behind_gives_no_list_and_saves_no_ending_until_it_has_recovered`.
