# The C library

## The problem

A C++ rover on 0.5.0 needed 105 dense lines for a part of a client, and loaded 55 shared libraries. With gRPC's default backoff its poses
resumed 11.9 s after its node. Flight software in C could not use gRPC C++ at all.

## Choices

| question | options | choice |
| --- | --- | --- |
| What is it made of? | A client in C; a wrapper of the Rust one | The wrapper. Tokens, floors and expiry stay in one place. It loads libc, libm and libgcc_s. |
| Which thread runs a call? | A worker; the caller's | The caller's. A `get` takes 50 to 200 µs, and a worker adds two wake-ups. |
| What feeds a descriptor? | A thread that queues events; a thread that only reads the socket | The second. A queued event would pass its expiry check when it arrived, and not when it is handed over. |
| Who frees what? | Borrowed until the next call; a free for each type; one `rille_free` | One. A result has its destructor in front of it, so C++ needs one deleter. |
| How is the header made? | In `build.rs`; checked in, with a test | The test. Users' builds then need no cbindgen, and change no source file. |

## What the caller's thread costs

Between calls nobody watches the connection. So the first write after a node's restart went out on a dead socket, and failed with
"outcome unknown" although the node was up. Each call now first gives the runtime two turns. With those taken out, the test
`test_calls_across_restarts_and_a_restore` fails at once.

A program that polls with a limit of 0 would cancel each attempt to reconnect. So a step outlives the call that began it, and the token
from before the step is kept for as long.

The Rust subscription read skipped keys through its client's connection, which nobody drives while the program polls. It now uses its own.

The same holds after a call that has timed out. A tester had four programs give up 15 MiB writes and then idle. Their resets never left, and another
program's large write waited 17 s for their turns. A failed call now gives the runtime four more turns, and that write takes 0.1 s. An idle C client
still does not answer a stopping node's farewell, so that stop takes its full half second.

Poses resumed 49 to 66 ms after the node's socket was back, when it had been down for 60 s.

## Beside the Rust client

`cargo bench --profile release --bench local -- c`, on an idle 32-core machine. The two take 15 turns on one node.

| µs | Rust, median | C, median | ratio | ratio in the best and the worst turn |
| --- | --- | --- | --- | --- |
| A write | 569 | 577 | 1.01 | 0.89, 1.15 |
| A `get` | 186 | 194 | 1.04 | 0.88, 1.30 |
| An event of a replay | 0.84 | 0.99 | 1.18 | 0.97, 1.66 |
