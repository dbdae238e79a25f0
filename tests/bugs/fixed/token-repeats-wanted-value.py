"""A subscriber that stores its token gets a wanted value again when its program restarts. No fault and no deletion is needed.

--control: nobody wants the key.  --cursor: a named cursor in place of the token.
"""

# Variants: --cursor

import os
import sys
import time

import rille

import record_lab as lab

radio, (a, b) = lab.team(2, [lab.kind("tile", "latest", "key")])
radio.groups([a.start(), b.start()])
writer = rille.Client(a.dir)
writer.wait_replicated(writer.write("tile", "goal", b"old"), timeout=30)
radio.groups()
writer.write_batch([("tile", f"map/{i}", os.urandom(20_000)) for i in range(50)])
last = writer.write("tile", "goal", b"new")
radio.groups([a, b])
if not lab.CONTROL:
    with rille.Client(b.dir) as planner:
        assert planner.fetch("tile", "goal", newer_than=last.version - 1, timeout=30).payload == b"new"

got, token = [], None


def run_program():
    global token
    with rille.Client(b.dir) as client:
        start = {"cursor": "c"} if "--cursor" in sys.argv else {"token": token}
        with client.subscribe("tile", follow=False, **start) as events:
            got.extend((e.payload, e.id.seq, e.version) for e in events if e.key == "goal")
            client.acknowledge("c", token := events.token())


run_program()
assert writer.wait_replicated(last, timeout=60)
time.sleep(1)
run_program()
assert got[-1][0] == b"new"
lab.verdict(
    len(set(got)) == len(got), f"(payload, seq, version) of the key over two runs of the program: {got}"
)
