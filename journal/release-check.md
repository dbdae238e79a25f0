# Checking 0.8.0 as its users meet it

The question was whether old data, old programs and the packages work, and what a user meets who has only the manual. The host was busy throughout, at a load of 30 to 70 on 32 cores.
The scripts were not kept, but for the change to `stored.rs` below.

## Upgrades

The test of a power cut in an upgrade compared only `latest` values, on a simulated disk. It now compares records, a cursor and tasks too.

Real teams of three were made by each release, with records of each policy, a cursor, held and completed tasks, bytes owed to an absent node, and from 0.6.0 on files. They lay on ext4, on a loop device.
One node then started with aaab643f. `strace` killed it at each call that changes the disk, and the file system was shut down without its journal. After that all three started.

| written by | power cuts | lost or wrong |
| --- | --- | --- |
| 0.3.0 | 25 | nothing |
| 0.4.0, 0.5.0, 0.6.0, 0.7.0 | 26 each | nothing |
| 0.7.0, which had lost power itself | 26 | nothing |

Time-sensitive records of two hours were compared only in an upgrade without a cut, and only from 0.5.0 on. I first took their absence after 0.4.0 for a loss, but that release ends them at any restart.
A token and floors of 0.7.0 resumed exactly, on two nodes and in both releases' clients. 0.5.0 to 0.7.0 refuse an upgraded directory, which then still opens.

## Programs of 0.7.0

Its Python suite ran with its own Python client, librille, examples and command, against nodes of aaab643f. 144 of 152 tests pass.

| fails | why |
| --- | --- |
| Four, on the room of a taken file | They demand an empty `files/`, which now has `taken`. |
| The C calls | It demands that the node has the library's version. |
| An export's mistakes | A running node can now be exported. |
| A damaged file | A teammate's sound chunks now complete it. |
| The page | The old page reads `slowest`, which no longer names a blocked teammate. |

With the new Python client, 119 of its tests pass. Two of those above fail, as do three that reach into gRPC, and the module of claims imports a private class. Those of C, the page and a taken file's room were left out.
Its examples compile against the new crate and headers. Its 343 scenario files load, and the commands of its README and its guides to a first team, commands, files and wants work.

## Packages

| | result |
| --- | --- |
| `scripts/package` in a fresh clone, at cbec62f7 | Two builds of 8 minutes, with 6 and 3 jobs. The tarball's demo had no violation, and 0 of 5,399 late. Its CMake examples build, and its survey covered 67 segments once each. |
| `cargo install --git`, at daa8e6c3 | 8 minutes with 3 jobs. The demo had no violation, and 0 of 5,393 late. `pip install git+…` works too. |

The Debian package was listed, and not installed. A checkout with a space in its path failed in rustc, since `RUSTFLAGS` has no quoting. It now gets an error that names the remedy.
`CARGO_ENCODED_RUSTFLAGS` would cure that, but changes what `scripts/train` prints for its callers. The manual named glibc 2.34, and the program needs 2.35.

## The new features

A walk by the guides found no loss and no wrong answer. Its worst find was that `keep = "3M"` meant three minutes, which is now refused.

Revisions of `to` had 24 random runs on five real nodes, with splits, lines and kills, of which 16 had budgets of 4 MiB. In 175 revisions, none of 22,908 records was lost, repeated or stuck.
No disk was lost in those. In one further case a former recipient kept its replicated copies while it was full, and passed them on after the writer had lost its disk.

Milliseconds on two nodes, as medians of three, with a development build of 7d1eabc8:

| | Rust | C | Python | command |
| --- | --- | --- | --- | --- |
| `claim` with `within`, beside 2,000 held | 14 | 17 | 18 | 18 |
| `claim_any` behind 2; behind 2,000 that are taken | 33; 47 | 30; 40 | 29; 41 | 39; 61 |
| `held` of 2; of 2,000 | 0.2; 6 | 0.1; 4 | 0.6; 7 | 8; 21 |
| `complete` without waiting | 2 | 5 | 3 | 16 |
| `close_tasks` of 2; of 300 | 103; 100 | 99; 96 | 105; 96 | 110; 104 |
| `delete_prefix` of 20; of 20,000 | 1; 13 | 2; 19 | 5; 262 | 11; 27 |

The worst gap is the last, but only the Python client had written those keys, and so had 20,000 floors to drop. Of 300 MB, a backup took 2.5 s, a check 0.7 s and an export 1.2 to 1.5 s.
