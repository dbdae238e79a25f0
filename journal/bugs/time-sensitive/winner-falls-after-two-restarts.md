# A short-lived key's winner fell after its reader's crash

**Found by** the record check, in seed 3008. A writer had just restarted, so its pose was 2 s ahead. The reader showed that, lost power, and then gave another node's later pose, with a lower version and `in_step` true.

**Cause.** After a crash a read withheld only the values from before it. That takes a later write for a higher one. A restart's lead breaks that, and so does a fast clock with no restart at all.

| option | verdict |
| --- | --- |
| Withhold for 4 s longer | Misses the fast clock. |
| Withhold all below the saved ceiling, for one lifetime | Right, but after a quick restart `get` gives no teammate's pose for up to 4 s. |
| A floor for each value that is flagged as ahead | Misses the fast clock, and costs a commit for each pose after a teammate's restart. |
| Greetings put writers above the reader's ceiling | Spreads the lead to nodes that have not restarted, and reaches only neighbours. |
| **The ceiling, for keys with another writer** | Chosen. The others were reasoned, and not built. |

**Fix.** `urgent/rivals` notes which origins have written each key. A value at or below the ceiling is withheld while another origin's may still live, unless this boot has shown one of that origin.

**What it costs.** A note rides in the next commit. A read that returns a writer's first value of a key before that is answered one commit later. Keys share 1,024 notes a type, which are kept for good, so that is bounded in a disk's life, and no sleep repeats it.
The price is that a writer which has long stopped, or a key with the same hash, puts a key in doubt too.

At first the value itself waited for its note. That made up to 9 of 1,770 poses late on disks of 150 ms, and its commit [failed two tests](../../test-corrections.md). Exempting a boot's first second changed nothing, and exempting slow disks left the commit.

**What is left.** A lost or restored disk has neither the notes nor the ceiling. There P4 rests on the client's floors.
So it does for a writer's first value of a key that only a subscriber has had, if the node crashes before its next commit. No read has then named a winner.

**Tests.** `urgent/air/rivals.rs`, and `tests/bugs/fixed/winner-falls-after-two-restarts.py`.
