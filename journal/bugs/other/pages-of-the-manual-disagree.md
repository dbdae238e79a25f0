# The manual, the `.proto` file and `rille.h` disagreed

**Found by** a model that listed the promises of 0.8.0.

| on | what holds |
| --- | --- |
| Whether a carrier drops what is owed | It drops its spare copy for room, while the writer or a recipient has the record. |
| Whether each lost record is a gap | One of which no teammate had heard leaves only the mark of a break. Its wait is unknown. |
| Which calls are safe to repeat | Not the deletion of a prefix, nor a file's removal by name. A release or completion is, until the task is claimed again. |
| Which calls wait for a majority | Not `HeldTasks`. |
| When a fencing number rises | At a reboot, and after `rille resume --claims`. |
| Which failed writes may be saved | Also one that its caller gives up. |
| What waits behind a carried file | Its type's files of the same class of size. |
| Which copies go unnoticed | Also those that skip unchanged blocks. |
| What breaks the 500 ms | The promises no longer count the cases, and the assumptions have the limit of 150 ms. |
| What a revision changes of a radio | Its `types`. |

**Fix.** Each page now says that. No behaviour has changed, so there is no test.
