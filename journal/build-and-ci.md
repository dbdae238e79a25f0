# A quick build and a steady CI

## The problem

With 0.5.0 the README's first command compiled for 6.5 to 7.5 minutes on 32 cores, mostly on one. CI took 33 minutes. It also
failed whenever an open bug did not show, which a review put at one run in twelve.

## The build

A review measured these, with the simulator's processor time beside each.

| profile | cold build | a simulation |
| --- | --- | --- |
| Fat LTO, one unit | 450 s | 2.2 s |
| Thin LTO | 100 to 120 s, estimated | 2.5 s |
| No LTO | 75 s | 3.7 s |

`release` is now thin, without debug information. `dist` is fat, for packages and benchmarks. On an idle 32-core machine a cold
`cargo build --release` then took 57, 60 and 62 s, and 15 processor minutes, with the crates already downloaded.

## CI

| change | why |
| --- | --- |
| The simulator's 28 test binaries are one | Each was linked apart. |
| `cargo nextest` | `cargo test` runs binaries in turn, so each cost its slowest test. |
| One build, then lanes side by side | Nine tenths of the bug scripts' time is waiting. The tests in virtual time run under `nice` beside them. |
| No incremental build, and no debug information for dependencies | Nothing is built twice. |
| An open bug is played once, and may hide | It guards no promise. |

The first run of the lanes took 6 minutes 13 s, beside eight other builds. It found that four scripts need `rsync`, which `.ci/run` had
never installed. The benchmark's SQLite is still compiled for the tests: a development dependency cannot be optional, and it takes one core for
a few seconds beside the rest.
