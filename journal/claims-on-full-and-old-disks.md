# Claims on full disks and on old ones

## Room

Ending or renewing all tasks took room in proportion to their number, three times over: a saved key for each name, one commit with all rounds, and the votes. A node that had been allowed its names could not end them.

**Invariant.** Ending a task takes no room but one batch of rounds, and nothing refuses the messages of that batch for a budget's sake.

| option | verdict |
| --- | --- |
| Charge each name for its ending when it is admitted | It halves the names that fit, and leaves the large commit. |
| Save the ending in the task's entry | Built. Entries of 0.8.0 stay until they change, since moving all would be one large commit. |
| Save hashes of the tasks to renew | Still a list that is written again at each batch. The registers give the list, so only the duty is saved. |
| A fixed number of open rounds | Built, but counted in bytes, so that short names are not slowed when a carrier moves the messages. Callers have a lane of their own. |
| Always leave a window of claim messages | Built for budgets. A disk with no room at all still refuses, since the commit would fail. |

I expected those to cure the 12 MiB disk, and they did not: it died in one run of two, with checkpoints of 5.9 MB each for a table of 1.5 MB. A rewrite was started only if twice the *old* files fitted beside the whole reserve, while appends could take everything.
Now a rewrite needs twice the table, may use half of the reserve, and ends at once when spreading it would not fit.

A snapshot is still as large as the table. One that was due on a disk without room for it failed the first commit of every boot, so it now waits. That of a new roster cannot.

The first draft shrank the reserve for any rewrite. A program that takes whatever is freed then cut the poses that fit from over 30,000 to 20,000, which an old test caught. Checkpoints under 256 KiB now leave the reserve alone.

## Which missed boot voids an ending

A backup can bring an ending back after a later boot has confirmed the grant again. So any boot that was news dropped the endings, even one from before the claim.

| option | verdict |
| --- | --- |
| Order the boots by what teammates heard first | An absent teammate can hear a later boot before an earlier one. |
| Start a generation of the fingerprint at each boot | A generation that reached no majority can hide a later boot's lower one. |
| Stamp each grant at each restart | A round for each held task, at every restart of the process. |
| Announce the boots that confirm an earlier grant | Built. No existing item says that, and a node's header is not passed on. |

A confirmer has recovered, so every later recovery of its node has heard of its boot. A disk that recovered after its fault therefore never misses a confirmer from before it.
A model's test of the first draft found a boot that had recovered with no replies, when its node reopened for a revision. Such a boot now passes a barrier first.
The boot can be heard of before its announcement, so missed boots are saved while there are inherited endings. Endings that 0.8.0 saved keep the old rule, since its boots announced nothing.

One case stays. An image is put back unnoticed, an ending is saved out of range, and after a sleep the node hears of a confirmer. That disk may itself be a backup from before the confirmer ran, and looks the same. It drops the ending, warns, and lists the task again.

The search of endings now demands that a request which was saved after a recovery takes effect, and that `held` omits nothing after a wipe or a crash. That showed one more mistake: a completion was called saved though the node had accepted an end of its grant, and did not list the task. The search finds both the old rule and a confirmer that stays silent.
