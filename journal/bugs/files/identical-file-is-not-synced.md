# An identical file was not synced

**Found by** a model's review of the code, on 0.6.0.

**How it showed.** `strace` showed that `receive` dropped the node's copy without syncing a file that was in the folder already.

**Cause.** Only the folder was synced.

**Fix.** Both clients sync the file before they compare it. Both also save onto file systems without hard links.

**Test.** `test_a_file_that_is_there_already_is_synced`, `test_a_file_is_saved_without_hard_links`.
