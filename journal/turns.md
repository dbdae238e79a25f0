# Turns for the bytes that never make the best mix

## The problem

A frame carries the mix that is worth most, and nothing counted how long an offer had waited. So a relay with a busy key
[never passed on a teammate's four bytes](bugs/radio/busy-relay-never-relays.md), and a node that had been away waited for one small value while seven
others wanted a backlog. A listener was also offered only the eight oldest runs of a type, so eight busy teammates held up a ninth.

An earlier attempt at turns mended the first two, with a sixteenth of the bytes. It stayed out because one seed of a test of collisions failed,
as 9 of 40 seeds did without it.

## The design

- **Who waits.** Each run's first offer for each listener. The wait ends when a best mix carries it, and is due after 5 s.
- **How much.** Turns get one byte for 31 of the best mixes, in the most urgent class on offer. A turn's mix is grown around its offer, so
  it still serves whoever else it can.
- **Who is next.** The wait that turns have served least. By reasoning, a plain rotation would make a record of ten frames wait for ten
  rounds of every backlog that is starved too.
- **Runs that are not on offer.** One of them at a time is offered beside the oldest eight, and is due at once. It stays until some of it
  has been sent, and the one that has been idle longest is next. In a fixed rotation a value beside twelve busy teammates took 24 s, since a relay
  there has five frames a second and each busy guest used up a turn. Idleness alone did worse, at 35 s and over, since ties
  between waits went by age. So a run of which under 16 KiB are lacking goes first, both as a guest and for a turn.
  That still took up to 31 s. My guesses about the order were wrong: a trace showed the relay in debt for one full frame for a minute, since its frames
  were mostly summaries. So a short rest may also overdraw the share, by 16 KiB at most. Rotating all eight would have lost the order of a stream's runs, and later ones are of no use to a listener before earlier ones.

## What it costs

Means of seeds 9101 to 9112, as `picture_share` / `delivered_share`. Each later row also has the other changes of 0.6.0 up to then.

| | `kestrel-short` | `patchy-short` | `tube-short` | `backlog` |
| --- | --- | --- | --- | --- |
| 0.5.0 | 0.797 / 0.702 | 0.864 / 0.779 | 0.701 / 0.435 | 0.0072 / 0.0143 |
| without turns | 0.796 / 0.697 | 0.863 / 0.776 | 0.699 / 0.432 | 0.0071 / 0.0143 |
| turns, without the rules for short rests | 0.796 / 0.700 | 0.861 / 0.774 | 0.698 / 0.430 | 0.0072 / 0.0143 |
| **turns** | 0.796 / 0.701 | 0.860 / 0.773 | 0.698 / 0.431 | 0.0071 / 0.0143 |

`patchy-short` had 2, 2, 3 and 1 late records in all its seeds, and the others none. No other share of the bytes or patience was tried.

Swarm seed 18 had one late record with turns, at a first meeting over a link that loses 60%. Its scenario was late there in 1 of seeds 1 to 18
with turns, and in another one without. The turns stayed out until [that was mended](failed-greetings.md).

A large record that only turns carry moves at a thirty-second of its sender's rate.

## Tests

`crates/core/tests/calls/backlogs.rs`.
