# A forked worker could send no command

**Found by** a model tester.

**How it showed.** A worker was forked while another thread sent a command. After the node's next restart, each of its commands to that robot ended as unknown.

**Cause.** It had inherited the line of unsaved commands, so each of its own waited for the parent's.

**Fix.** As for [the tickets](forked-workers-both-run-one-command.md). As in Rust, a call whose time has passed holds up no other.

**Test.** `forked-workers-both-run-one-command --caller`.
