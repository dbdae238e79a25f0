# Six crates

## The problem

The core had 55,000 lines in one crate, and `Store` had 630 methods, of which 300 were called from outside it. Between 0.6.0 and 0.7.0, 107 commits grew it and 11 shrank it,
and about half of the new bugs came from fixes. Only a test kept its modules from importing each other in cycles.

## Options

These figures are from a model's review of 0.7.0.

| option | finding |
| --- | --- |
| Shrink it to 38,000 lines, the earlier goal | About 3,300 lines can go or move out at little cost (estimated). Even without wants, unicast, roles and transits it would have 43,000. The goal is dropped. |
| Delete mechanisms that gain nothing | Thirty were switched off one by one, in 291 runs. Twenty neutral ones together gained 0.15 points of `picture_share`, but failed 12 of 122 tests and raised late records from 27 to 133. Four can go. |
| Keep one crate, as an earlier review had advised | The core has since grown by two thirds, and parallel changes need walls that the compiler keeps. |
| **Cut along the existing layers** | The imports were layered already. Two small `impl` blocks had to move. |

## The choice

`wire` is below `link` and `store`, which do not see each other. Above them are `bulk` and `urgent`, which do not either. All meet only in `core`, which exports the names that it did before.
The review's prototype kept the old paths through glob imports. The cut rewrote them, so that each file's imports say which crates it uses.

`scripts/same-reports` gave the same 54 reports, byte for byte, before and after: six scenarios, and three swarm cases of each focus.

**What it costs.** The compiler no longer reports an unused `pub` item of the five lower crates. A log filter for `rille_core` now covers less.
The cut narrows no interface by itself.

## Primitives

`LinkId` and `PerLink` came first, since their lack had [made warnings late](bugs/radio/second-radio-retransmits-late.md).
