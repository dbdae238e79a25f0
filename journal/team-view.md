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
