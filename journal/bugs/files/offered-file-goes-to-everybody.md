# An offered file went to nodes that did not ask

**Found by** a model tester.

**How it showed.** A sleeper that never asked stopped another node's download, and later got the chunks too.

**Cause.** Chunks are records of the type's lane, and a stream has one set of recipients.

**Fix.** Offered files have a lane of their own, whose `to` is whoever asks that origin for one. Every node reads that from the notes, and the others are carriers, as for
any type with a `to`. That needs nothing on the wire or the disk. It took three builds:

| build | what it showed |
| --- | --- |
| The lane | A new asker was first sent the lane's unpruned chunks: 5.0 MB of air for a file of 1.2. |
| Prune it in steps of 64 KiB, and skip pruned bytes at once | An absent asker was owed the next one's file, and stalled it. |
| **Serve an absent asker only while no other is in reach, or if its file is carried** | A sleeper that had begun a file of 3 MB took 3.0 MB of air after another's 12 MB, and one that had not asked took 0.0. |

A new disk also goes on with what its lost one had asked for. Otherwise its note would have made it an asker for good.

**Weighed and not built.** Voiding chunks once their askers have them still sends them to every node in range, and relays cannot tell whose they are.
Serving no absent asker would stop a file on a path whose links are never all up. Serving one file at a time would put small ones behind large ones.

**What is left.** Nodes that fetch different files of one origin and type at once are sent both, and an absent asker of a carried file counts as one of those. That is a known issue.

**Test.** `offered-file-goes-to-everybody` and its variants, `offered-files-come-through-faults` and `test_a_carrier_brings_an_offered_file`. On 2b3f69f2 the asker stood at 8.1 of 12 MB.
