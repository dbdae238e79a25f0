# An export that began during a revision kept a running node down

**Found by** a model tester, on 0.8.0, from an earlier one's lead.

**How it showed.** `rille export DIR | less` began just as the node took up a revision. The node stayed down for as long as the export was open, and logged that its log was in use by another process.
Writes ended in `OutcomeUnknown`. `rille status --patience 5s` had no answer after 200 s.

**Cause.** `log` in `src/commands/stored.rs` takes a node for stopped if it can lock `log/`, and keeps that lock to its end. A running node lets go of that lock whenever it reopens its log, though it keeps the directory's.
`rille check` opens the log the same way. Each try of `serve_team` binds the socket, waits 5 s for the lock and closes the socket, which seems to renew a client's patience.

**Fix.** While a process runs the node, they read a snapshot, which holds no lock.

**Test.** `export-during-revision-keeps-node-down`.
