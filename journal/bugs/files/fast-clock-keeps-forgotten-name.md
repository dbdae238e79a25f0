# A forgotten file from a fast clock kept its name

**Found by** a model, which checked the fix of `forgotten-file-revives-older`. 0.7.0 did not have it.

**How it showed.** A program took a map from a node whose clock was an hour ahead. That node ended 1,000 more files. A third node's later map then came only by id. A slow clock on the third node does the same.

**Cause.** A sender outranks the files of its name that it knows. The taker remembered the forgotten one, and the sender did not.

**Fix.** Each node notes in `files/taken` the latest time that it has seen for a name, if that is ahead of its own clock. It takes no fsync, and no room while the clocks agree.

| weighed and not built | why |
| --- | --- |
| Cap the saved time by the taker's clock | It gives the older file whenever that clock is slow. |
| The origin publishes each forgotten name's time | It is complete, but every name then takes every node's budget for good. |
| One time for each origin, or for a bucket of names | It passes a fast clock on to other names, and so to the whole team. |

**The rest.** That left a sender that was away from before the fast file until it was forgotten, or has lost `files/` since. If the fast file still lay on the recipient's node, the name even gave that.
Now a manifest names the last known file of each teammate whose times are ahead of its own, and comes after that teammate's files of its name up to there. No time is raised, so no wrong clock spreads.
The saved order of a name is then partial, so `files/taken` keeps a second slot for it. It costs about 12 bytes in a manifest for each such teammate, and none while the clocks agree.

**Test.** `fast-clock-keeps-forgotten-name` and its variants. The three with `--asleep` fail on 16cb99f1. They remove the sender's `files/taken`, since it could hear the note by chance.
