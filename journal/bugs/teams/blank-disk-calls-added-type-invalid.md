# A node on a blank disk called a revision's type invalid

**Found by** the record check, with revisions.

**How it showed.** A node came back without the revision that had added a type. Calls with that type got `Invalid`, which says that they can never work, and which ended open subscriptions.

**Cause.** Only unknown nodes were put off until the node knew its team. Unknown types were refused at once.

**Fix.** After a disk fault, and while a newer revision is being taken up, an unknown type gets `CatchingUp`. Subscriptions, wants, waits and servers of commands wait instead, as they do for a role that may be out of date.

`acknowledge` is put off too. It had succeeded and dropped that type's marks, so the cursor repeated records. The fix's tester found that.

**Cost.** A token with a type that has left the team file is put off as well. A subscription with a typo waits too, on such a node, until that has met its team.

**Left.** A node that knows of no fault answers `Invalid`: one that has slept through the revision, or has a directory that `rille init` has just made. It cannot be told from a lone node with a typo, which must get its error.
So the manual now says that `Invalid` speaks of the node's own team file and revision.

**Test.** The script of this name, with `--backup`, and `blank-disk-drops-acknowledged-type`. All fail without the fix.
