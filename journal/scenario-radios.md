# Scenarios with several radios, before nodes know of them

Nodes have since been [told of every radio](several-radios.md).

## The problem
Real teams have a dock, a cable or a modem beside their mesh, and the radio model had one channel with one rate. The model had to come first, so that changes of
the scheduler can be measured. But nodes are still told of one radio.

## The choice
`rille_scenario::Radios` holds a channel for each radio and follows the timeline. The simulator and the emulated radio both use it, where each had its own copy of that logic.

| option for a second radio | verdict |
| --- | --- |
| Refuse it | `dock` could not be played, and so would have no baseline. |
| Leave it idle | That plays it wrongly. |
| Use it as a node uses a second interface today | Chosen. A broadcast leaves on every radio, and a unicast frame on each that both ends have. |

A real node sends unicast only where it last heard the peer, so this overstates the air that two nodes with both radios take on the slow one.
Whatever needs a node to know its radios is refused: a further radio that is slower, narrower or over 150 ms away, `types`, `declared = false`, roles, `hops` and `[[want]]`.
`Radios::send` and `check_further` are the two places that change when nodes choose their radio.

**A fast link under carrier sense contends in its own slots.** With the radio's slots, the wait before a frame alone is 360 µs, so a stated overhead of 150 µs could not hold.
As on any link, the acknowledgement takes two fifths of the overhead more. A full frame at `dock`'s 50 Mbps so takes 450 µs, where arithmetic without it gives 390.
Short slots do not starve slow stations: in the model's test, a broadcast beside a full fast queue is over within three of its own airtimes.

## Figures
`dock` delivers 2.5% with none of 75,390 records late, on seed 1. Seven built-in scenarios of every access, and 30 swarm seeds, gave the same JSON before and after, byte for byte.

## Radios that forward

A mesh that routes and a hub are played in `rille-radio`, so the simulator and real processes share them. Each hop is an ordinary frame in its radio's queue, and carries its journey with it.
A prototype looked journeys up by the frame's address, and told the checker the joined links from the simulator alone.
Now the checker gets the links between radios, as before, and works out the paths itself (`Routes`). That needs no change in either driver, and lets it tell a path that is too long for the 500 ms.

On seed 1, `routed-mesh` gives 53.3 / 12.5 with 11 late, `access-point` 55.6 / 17.4 and `cellular` 83.9 / 76.9, as the prototype of the model did. At first every copy of a flood counted as useful air, which an independent test showed. Now only a hop's new listeners do.
In the first 100 seeds of `--focus networks`, 172 of 15,826 urgent deliveries were late where the arithmetic allows 500 ms, and one seed broke the trains' limit of frames in flight.
