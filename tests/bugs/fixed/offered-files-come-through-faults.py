"""Each asker gets its offered files, however askers come and go, and a node that has not asked takes none on.

Three askers fetch three files of a rover's, in an order of their own. For 40 s the links change and nodes are killed. Then all stand in a line.
$SEED gives another draw.
"""

import os
import random
import subprocess
import time

from files_lab import Team, folder, made, until, verdict

chance = random.Random(seed := int(os.environ.get("SEED", 1)))
team = Team("rover", "lander", "scout", "laptop=observer", "puck=relay", "idler", rate_bps=8_000_000)
rover, *askers, puck, idler = team.start()
files = {name: os.urandom(size) for name, size in (("note", 900), ("image", 700_000), ("scan", 4_000_000))}
for name, content in files.items():
    assert rover.call("send", "file", made(name, content), "--offer").returncode == 0
wishes = [(node, name, folder()) for node in askers for name in files]
chance.shuffle(wishes)
for node, name, into in wishes:
    node.spawn("receive", "file", name, "--into", into, "--patience", "60s", stdout=subprocess.DEVNULL)
    time.sleep(chance.uniform(0, 4))
    order = chance.sample(team.nodes, len(team.nodes))
    chance.choice([lambda: team.line(*order), lambda: team.groups(order[:4], order[4:])])()
    if chance.random() < 0.5:
        order[0].kill(), order[0].start()
    time.sleep(chance.uniform(0, 4))
team.line(askers[0], rover, puck, askers[1], idler, askers[2])

has = lambda name, into: (into / name).exists() and (into / name).read_bytes() == files[name]
lacking = lambda: [(node.name, name) for node, name, into in wishes if not has(name, into)]
began = time.monotonic()
until(lambda: not lacking(), 240, 1)
idle = {it["state"] for it in idler.transfers()}
verdict(
    not lacking() and idle == {"offered"},
    f"seed {seed}: after {time.monotonic() - began:.0f} s these lack: {lacking()}; the idler lists {idle}; {rover.problems()}",
)
