# An origin on a blank disk dropped a file that a new recipient was owed

**Found by** a model, from a tester's lead.

**How it showed.** A revision had added a recipient. The origin lost it with its disk, sent a file to the old recipient, and dropped its copy. The new one was told to have it sent again.

**Cause.** A file counted as delivered by the `to` of the node's team file.

**Fix.** The origin keeps its copy while it [doubts its settings](../../old-settings.md).

**Test.** The script of this name.
