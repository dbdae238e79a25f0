# Commands that waited in one client ran in another order

**Found by** a model tester.

**How it showed.** A Python client started six commands while its node restarted, and the rover ran them as 5, 4, 3, 2, 1, 0. A new client's first burst was mixed up too.

**Cause.** Each call tried again on a timer of its own, and one that had been overtaken was simply sent again. The Rust client, and so the C one, had the same code.

**Fix.** A command names its client's previous one for that robot and type, while that call is unsaved (`follows_us`). The node holds it until that one has its place.
After 100 ms it sends it back, since only the client knows whether the earlier call has been given up.

A lock in the client was rejected. It would allow one command for each fsync, and a signal handler's "stop" would wait for the call that it had interrupted.

**Cost.** One field. A command behind one that is given up, or refused before its write, can wait 100 ms.

**What is left.** A Python signal handler's command does not wait for the interrupted call, which can so come after it.

**Tests.** `waiting-commands-change-order` and its `--burst` failed in ten runs of ten without the fix. With it they and `--pause` held in ten each.
`commands_that_wait_for_their_node_keep_their_order` in `tests/node` is for Rust.
