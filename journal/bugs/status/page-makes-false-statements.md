# The team's page makes false statements (partly open)

**Found by** a model tester.

**How it showed.** It was watched in Chromium, with real nodes of 0.8.0.

| steps | the page says |
| --- | --- |
| A rover sleeps, and the team takes up a revision. | "There has been no sign of" it, and not that it lacks the revision. |
| A rover is heard one way for 100 s, and then sleeps. | It was last heard 100 s earlier than status says, or never. |
| In a line of 18 relays, one sleeps, a rover behind it dies, and the relay wakes. | The rover is up, for 8 to 12 s. So it is for 2 s after a pause of the page's node. |
| The page's node cannot send. | All others are deaf, and it is up. |
| All frames to the page's node are blocked. | For 7 s, the same nodes are out of reach and in reach. |
| A far rover wakes. | 36 s after its row says "up", relays still say "out of reach" of it. |
| A rover that was sending a file is retired. | For 2 s, a healthy node should be brought into range or retired. |
| Six of 20 neighbours stop at once. | 58 of their 84 links are gone. |

Smaller things: a file for a recipient without power is "0%, receiving". A pending revision or retirement is listed as a task. A long task name pushes the holders out of view.
The chart of backlogs draws eight nodes, with no note. `rille view` on a wrong directory ignores `--patience`. The report of `rille sim --html` mixes units, and green has no key.

**Cause,** from reading. A node forgets `last_linked` when it reopens (`link_state` in `crates/core/src/node/bulletins/own.rs`). `LostLink::silence` counts from when both directions last worked.
Links from before a break still count as current (`spoken` in `crates/view/src/reach.rs`). A node names at most four lost links. The others are not traced.

**Fixed.** All rows but those of the blocked frames and the retired sender.

- Without a witness, the page says that no node in reach can tell when the rover was last heard.
- A link's silence counts from the last frame of a steady link, one-way too.
- What a node had said before it was cut off counts for nothing when a way to it returns, until its next edition, or for as long as the break and at most 20 s. A pause of the page's node is such a break.
  Letting those words lapse was rejected: nobody tells an unchanged one again, so a line would stay unknown for minutes.
- A node that nobody hears says that of itself.
- A debt to a node that is up is not out of reach, but unknown.
- A lost link that its witness had no room to name shows by the last word of its other end.

**Open.** Those two rows, which were not traced, and the smaller things.

**Test.** `a_rover_that_has_died_behind_a_break_is_not_called_up_when_that_ends`, `a_rover_that_was_heard_one_way_was_last_heard_when_it_stopped`, `only_a_node_that_somebody_hears_calls_others_deaf`,
`no_debt_is_out_of_reach_of_a_node_that_is_up` and `a_link_that_its_witness_had_no_room_to_name_has_gone_too`.
