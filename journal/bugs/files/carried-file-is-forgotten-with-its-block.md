# A carried file was forgotten with the block of its id

**Found by** a model, from reading the code. The script then showed it.

**How it showed.** A mule had a file and its notes. The origin lost its disk, and ended 1,050 more files. The mule came back, and the recipient never got the file.

**Cause.** The new disk counted its files on from the last that it knew, and so used the carried file's serial again. It then deleted that block's notes by their prefix.

**Fix.** In a new epoch, or while its past is unsettled, an origin starts a new series at a random block of 4,096. It deletes a block only once a file of the same series lies beyond it, so the
end of a series that a lost disk has cut off goes key by key.

| weighed and not built | why |
| --- | --- |
| Delete no prefix until every teammate has been heard since the fault | One dead rover would leave a tombstone for every file. |
| A new series for each boot | It needs no epoch, but leaves up to 45 tombstones a boot. |

**Cost.** Up to 45 tombstones for each sender and epoch. A blank disk can still draw a block that is in use, about once in 4,000.

**Test.** `carried-file-is-forgotten-with-its-block` and its variants, and the tests in `transfers/ids.rs`.
