# An offered file goes to nodes that did not ask

**Found by** a model tester.

**How it showed.** A sleeper that never asked stopped another node's download, and later got the chunks too.

**Cause.** Chunks are records of the type's lane, and a stream has one set of recipients.

**Tried, and not merged.** Offered files got a lane of their own, whose `to` was whoever asks that origin for one. Every node read that from the notes, and the others were carriers, as for
any type with a `to`. That needs nothing on the wire. The asker had 12 MB in 19 s, and the sleeper then took 0.0 MB of air. It also worked over three hops, for an observer, and with kills.
But a new asker was first sent the lane's unpruned chunks: 5.0 MB of air for a file of 1.2.

A second build pruned that lane in steps of 64 KiB, and let askers skip pruned bytes at once. In its one run with kills, the second asker stalled, since "a recipient is owed a quarter of the log's room".
A guess: the first asker had left before its last note reached the origin, and so was owed the second's pass. The first build would have that flaw too, as an absent asker is owed every offered chunk of its origin and type.

**Weighed and not built.** Voiding chunks once their askers have them still sends them to every node in range, and relays cannot tell whose they are.

**Test.** `offered-file-goes-to-everybody`, which is expected to fail.
