# Two forked workers ran one command

**Found by** a model tester.

**How it showed.** Two children took from their parent's `serve`, whose last poll had failed. Both got the next command.

**Cause.** Both had inherited the ticket of that poll, and the node repeats a command to a request with the same ticket.

**Fix.** A Python connection's transport, tickets and unsaved commands have one owner, which a child replaces whole. The node also no longer repeats a command after its deadline. C refuses a parent's handles, and Rust uses no tickets.

**Test.** `forked-workers-both-run-one-command`.
