# A child of `fork` kept a dead caller's command waiting

**Found by** a model's review of the changelog.

**How it showed.** Behind a proxy, as in a container before Linux 6.5, a node cannot watch a caller's process. The caller forked and was killed, and its command ran.

**Cause.** The child kept the socket open. A dead server's request stayed open in the same way.

**Fix.** The Python client, and the Rust one that C uses, put `/dev/null` in place of their connections in each child. The node still watches processes, for other clients.

**Cost.** A `fork` reads 128 KiB of flags, once the process has had a connection.

**What remains.** A client of 0.7.0 calls `SendCommand` and then `AwaitReply`. If it dies between the two, its node has seen just what it sees of a program that sends a command and wants no reply, which the `.proto` allows.

**Test.** `child-keeps-dead-callers-command-waiting`, also `--c`.
