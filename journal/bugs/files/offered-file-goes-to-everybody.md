# An offered file goes to nodes that did not ask

**Found by** a model tester.

**How it showed.** A sleeper that never asked stopped another node's download, and later got the chunks too.

**Cause.** Chunks are records of the type's lane, and a stream has one set of recipients.

**Fix.** None was tried. It needs recipients for each record, or a lane for each asker, and either is a new design of acknowledgements or lanes.

**Cost.** None.

**Test.** `offered-file-goes-to-everybody`, which is expected to fail.
