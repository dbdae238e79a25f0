# A view of the whole team

## The problem

An operator saw only one node's links, so a working rover two hops away showed as `down`. The remedy may take under 0.5% of the air, in a team of any size.

## The options

| option | verdict |
| --- | --- |
| Add links and backlogs to the report that nodes flood anyway | Every team would pay all the time, and a report of 128 nodes is minutes old. |
| A hidden `latest` type that each node writes | It would be saved on every disk, be owed to sleepers, and wait behind the backlog that it describes. Its age would rest on wall clocks. |
| **Bulletins that spread only while somebody asks** | Chosen. They ride in frames that leave anyway, so a team that nobody watches sends the same bytes as before. |

Only the last was built. Each bulletin carries how much longer the question holds, so no other item is needed. Each node paces itself to 0.4% of the air, divided by the nodes within two hops.

The price is that a node which left before anybody asked has no last word. `rille view` asks all the time, so that concerns only `status --team`.

## The page

It is plain JavaScript and SVG, since it must work without the internet and no library's code is copied in. The mesh is laid out by stress majorisation on hop counts, which takes twenty lines and gives the same picture each time.
Of a link's two ends, the one with the newer word decides whether it is up. A dead relay's last word still lists its neighbours, and would otherwise keep its links green.

## 0.8.0: one judgement, in Rust

The page judged in JavaScript, by each word's age against 30 s. In `relay-line` and `fleet` a round of bulletins takes minutes of the air that they may have, so a healthy team was under
a permanent alarm, and a stop was named after 240 s. What is said above of the page's rules and layout is replaced by this.

| option | verdict |
| --- | --- |
| Judge by the distance vector, which costs no air | Not built. A way outlasts its node by 20 s and then counts up, and it shows no link. It is now only the second opinion on a node that nobody has spoken of. |
| Send bulletins only towards the asker | Not built. The junction of `relay-line` would still pass 36 of 49, and a change of the key makes every node an asker. |
| **Link state: a short part for links, whose changes go first** | Chosen. `rille-view` follows chains of links, each by its nearer end. Age then decides nothing, and the page only draws. |

No wire item, table tag, timer or sync is new. The bulletin got a flag, an edition and a count of news.

**Wrong guesses.**

- Three tellings of news seemed enough. But 49 words cross some 700 hops, and even with four, three first questions of 15 left a part of the line unknown for 40 to 115 s. With eight, a relay whose
  forwarding had gone unheard was told all eight, and the figures starved. Six are used where a link is the only way.
- The link's own verdict seemed quick enough. A crowd of 30 sends a beacon every 3 s, and the last of 29 witnesses gave up after 23 to 26 s. Now each names a neighbour as *overdue* after three missed beacons, and the word of all counts: 13 s.
  Two beacons would fill the share with chance, so the 10 s are missed there.
- More tellings did not make the figures quicker. All 49 take 190 s or more, since the junction has 48 bytes a second.

**Measured,** in seconds. The simulator asks once a second, and has 10% loss.

| team | all are up after | a stop is named after | its return after |
| --- | --- | --- | --- |
| `relay-line`, idle, 20 new seeds | 17 to 24 | 11 to 22 | not summed up |
| `relay-line`, real processes in Chromium, one run with four tellings | 11 | 13 | 4 |
| `fleet`, the same | 4 | 10 | 2 |
| 30 neighbours at 1 Mbps, 2 seeds | 1 | 13 | 1 |
| 3 neighbours at 50 kbps, 2 seeds | 1 | 8 | 1 |

With its traffic, `relay-line` named a stop after 7 to 9 s in earlier builds. `fleet` with its traffic was not measured: the run was stopped after 18 minutes.

These are the bits a second that ten minutes of watching add to an idle team, for three seeds:

| team | 0.7.0 | now |
| --- | --- | --- |
| 3 at 10 kbps | 38 to 40 | 29 to 31 |
| 3 at 50 kbps | 195 to 198 | 125 to 129 |
| 8 at 50 kbps | 195 to 203 | 138 to 143 |
| A line of 6 at 50 kbps | 302 to 306 | 149 to 157 |
| 4 at 50 kbps, with links down half the time | 201 to 207 | 167 to 182 |
| 4 on unicast at 100 kbps | 430 to 444 | 375 to 401 |
| 2 on a duplex link of 64 kbps | 1,642 to 1,680 | 1,573 to 1,593 |
| 8 at 1 Mbps | 1,319 to 1,324 | 1,433 to 1,437 |

The layout now starts from classical scaling, since a start on a spiral left grids twisted.

Unwatched teams were compared by `scripts/same-reports`, between 0.7.0 and these changes alone. 23 of its 54 reports are the same, with `kestrel-short` and seed 3 of every focus among them.
`havoc` differs, probably since a paused node no longer counts missed frames as lost: its picture share is 0.849 for 0.846. The other 30 are seeds 1 and 2, which ask for the team's status in both foci that were looked at.
