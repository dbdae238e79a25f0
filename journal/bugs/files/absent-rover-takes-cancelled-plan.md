# A rover that was away was given a cancelled file

**Found by** a model tester.

**How it showed.** A rover had a good and a later, wrong plan. The lander cancelled the wrong one, and sent 1,010 pictures to another node. Back and in step, the rover got the wrong plan. No fault is needed.

**Cause.** `Sender::tidy` in `crates/daemon/src/transfers/sender.rs` forgets a cancelled file whether or not its recipients have heard of that. They get only the deletion, and `Receiver::note_deletion` keeps a whole file as uncancelled.

**Fix.** A cancelled file is forgotten only once each recipient that may have it has received the note.

**Cost.** Such files stay listed beyond the 1,000 while a recipient is away, until it is retired.

**Test.** `absent-rover-takes-cancelled-plan`.
