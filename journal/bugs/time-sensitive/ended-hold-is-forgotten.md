# The team forgot that a hold had ended

**Found by** reading. It adds to [saved-hold-may-have-ended](saved-hold-may-have-ended.md).

**How it showed.** An image from within a hold was put back unannounced, and its time-sensitive value was raised above its successor. Four other nodes had had faults meanwhile. By reading, one more of that node did the same.

**Cause.** The standing had only the last ended hold of each of four nodes, and a greeting could give only one name back.

**Fix.** Every node keeps every ended hold, at six bytes of its table. A standing has their digest, and ten of them at a time while a listener's differs. A boot that finds a hold on its disk asks about that name in each frame,
so the first greeting answers just that.

**Why a new item and a new key.** A greeting cannot list all of a node's names, and the teammate sends it before it has heard the node's own. Waiting for a second one would cost a round trip at each such meeting (P6).
The list in the standing, its versions, and the second list of each teammate's last hold are gone.

**Cost.** A team with faults sends 5 bytes of this to each new boot, where it sent up to 52. Echoes no longer name a hold unasked. A boot that asks adds 4 bytes to each frame until it is greeted.

**What no design can tell.** The first teammate has been out of touch with all who know of the hold's end, and is in a later epoch through other faults.

1. The disk is an image. Its hold has ended beside others, and the value has a successor there.
2. The node has only restarted. Its lost past has a value in that teammate's epoch.

The disk, the teammate and the frames are the same. The value must stay down in the first and rise in the second, and P6 forbids waiting for the others. That is the promise's third condition.

**An independent check by a model.** The two histories above are equal for that node and that teammate. The item and the key are warranted: the old list could not grow within a frame, and a greeting has room for one answer.
But the list has no bound. Each fault adds one name on every node for good, and a new disk reads them all. And a new log's questions may not fit the first frame, so the greeting can miss the one that counts:
`an_image_of_a_new_log_with_many_boots_stays_below_its_successor` passed without this change, and failed with it. So a new log now keeps one name, from its first boot that wrote, and asks only about that.

**Test.** `an_image_stays_below_its_successor_after_any_number_of_later_faults`.

**Why the list stays without a bound.** An image of any age may be put back, and its hold's name is all that it can show. A new hold has begun before its node met anybody, so its name is random too.
A team that forgets an ended name must then give both the same answer: the old value is raised above its successor, or the new one loses to a lost past. Age cannot decide, since the image's clock may have stood still.
So a bound would be a wrong answer for 6 bytes a fault. Each fault is also a boot, which the claims keep for good at a higher cost. [The limits](../../../docs/reference/limits.md) now list it. That is reasoned, and not measured.
