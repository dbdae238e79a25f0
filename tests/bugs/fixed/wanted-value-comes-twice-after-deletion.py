"""A subscriber gets a wanted value twice in a row, after an older deletion of its key. No fault is needed.

--control: nobody wants the key.
"""

import os
import time

import rille

import record_lab as lab

radio, nodes = lab.team(3, [lab.kind("tile", "latest", "key")])
radio.groups([node.start() for node in nodes])
time.sleep(3)
writer, reader, deleter = (rille.Client(node.dir) for node in nodes)
got, token = [], None


def run_program():
    global token
    with rille.Client(nodes[1].dir) as client, client.subscribe("tile", token=token, follow=False) as events:
        got.extend(getattr(event, "payload", "deleted") for event in events if event.key == "goal")
        token = events.token()
    return got


radio.groups(nodes[:2])
deleter.delete("tile", "goal")
time.sleep(0.1)
writer.write("tile", "goal", b"old")
assert lab.until(run_program, 30)
radio.groups()
writer.write_batch([("tile", f"map/{i}", os.urandom(20_000)) for i in range(50)])
last = writer.write("tile", "goal", b"new")
radio.groups(nodes[:2])
if not lab.CONTROL:
    reader.fetch("tile", "goal", newer_than=last.version - 1, timeout=30)
radio.groups(nodes[1:])
assert lab.until(lambda: "deleted" in run_program(), 30)
radio.groups(nodes)
assert writer.confirm(last, "n1", timeout=60).name == "RECEIVED"
time.sleep(2)
lab.verdict(run_program().count(b"new") == 1, f"the token got {got}")
