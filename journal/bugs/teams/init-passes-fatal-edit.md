# `rille init` passed an edit that kept a node from starting

**Found by** a model that used Rille as a field team would. It changed a type's `policy` after writing a record.

**Cause.** `rille init` checked the file alone. A node checks it against its log too.

**Fix.** Where the text has changed, `rille init` runs the node's own checks on each log that it can read, before it refreshes any directory. That covers roles as well.
If a log is in use, it refuses only the changes that a log may refuse.

**What is left.** The logs on robots are out of its sight, so it names such a change and says that it cannot know. Refusing always would forbid editing the template before the first start.
The cure for a robot is to start without the type that clashes, which belongs with the team's revisions.

**Test.** `running_it_again_refuses_an_edit_that_a_log_would`.
