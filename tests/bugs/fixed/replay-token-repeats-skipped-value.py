#!/usr/bin/env python3
"""A stored token resumes exactly once (api.md). A `latest` value comes again only after a disk fault or on another node.

A program replays its tiles, stores the token after each event, and rewrites the key "index" of the same type for each tile. Another tile
is written meanwhile. The replay ends with the newest "index", and the next replay from the token gives that very record again. There is no fault.
--control: "index" is written through another client.
"""

import time

import rille

from clients_lab import CONTROL, team
from lab import verdict

lander, rover = team(2)
client = rille.Client(lander.dir)
writer = rille.Client(lander.dir) if CONTROL else client
writer.write("map.coarse", "tile-1", b""), writer.write("map.coarse", "index", b"")
token, seen = None, []
for _ in range(2):
    with client.subscribe("map.coarse", token=token, follow=False) as events:
        time.sleep(0.5)
        for event in events:
            seen.append((event.key, event.id))
            token = events.token()
            if event.key == "tile-1":
                writer.write("map.coarse", "tile-2", b"")
            if event.key != "index":
                writer.write("map.coarse", "index", event.key.encode())
verdict(len(set(seen)) == len(seen), f"it processed {[(key, id.seq) for key, id in seen]}")
