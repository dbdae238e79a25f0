# Frames were still sent by unicast after the fast links had fallen

**Found by** a model tester of the change to [floods](../../floods.md), before that was released. On a line of six, a third of the poses were late.

**Cause.** What pipes had shown of each way counted for two minutes, and a pipe was slow only against a whole flood.

**Fix.** A queue behind the copies has a node forget its ways and flood again. While it fans out, a pipe is slow against one hop.

**Test.** `frames_are_flooded_again_once_fast_links_have_fallen`, which fails without the fix.
