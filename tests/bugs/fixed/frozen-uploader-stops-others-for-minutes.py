"""Model-written. "A client that stops in the middle of a large message loses its turn while others wait. A write then fails with `OverRate`
after 10 s. A reply ends with `UNAVAILABLE` after 1 s" (other-clients.md).

An asyncio program begins to write 12 images of 15 MB with `gather`, and is frozen. Its calls lose their turns two at a time, each pair after
another 10 s. Another program's write of 10 MB waits for a minute: 10 s for each 34 MiB that the first had announced.
--reads: the first has begun 80 reads of such a value, and another's `get` of a small value waits for 40 s. --control: it has begun two calls.
"""
# Variants: --reads

import os
import subprocess
import sys
import time

import rille

import lab
from clients_lab import CONTROL

READS = "--reads" in sys.argv
CALL = "client.get('diagnostics', 'large')" if READS else "client.write('image', '', image)"
CODE = f"""import asyncio, os, rille, signal, sys
async def main():
    client, image = rille.AsyncClient(sys.argv[1]), bytes(15_000_000)
    calls = asyncio.gather(*({CALL} for _ in range({2 if CONTROL else 80 if READS else 12})))
    await asyncio.sleep(0)
    print(flush=True), os.kill(os.getpid(), signal.SIGSTOP)
asyncio.run(main())"""
node = lab.team(2)[0].start()
client = rille.Client(node.dir)
client.write("diagnostics", "large", os.urandom(15_000_000)), client.write("map.coarse", "3/4", b"small")
lab.started.append(first := subprocess.Popen([sys.executable, "-c", CODE, node.dir], stdout=subprocess.PIPE))
first.stdout.readline(), time.sleep(0.3)
began = time.monotonic()
client.get("map.coarse", "3/4") if READS else client.write("image", "", bytes(10_000_000))
waited = time.monotonic() - began
lab.verdict(
    waited < (5 if READS else 15),
    f"the other program's {'read' if READS else 'write'} has waited {waited:.0f} s",
)
