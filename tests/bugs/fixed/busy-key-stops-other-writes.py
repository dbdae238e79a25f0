#!/usr/bin/env python3
"""One client saves a batch that writes one `latest` key 20,000 times. Another writes a finding meanwhile.

Expected: the finding does not wait.

--control gives each record of the batch its own key.
"""

import os
import threading
import time

import rille

import claims_lab as c
import lab

nodes = c.team(2)
c.start(nodes)
batch = [("map.coarse", f"k{i}" if c.CONTROL else "k", os.urandom(100)) for i in range(20_000)]
threading.Thread(target=rille.Client(nodes[0].dir).write_batch, args=(batch,), daemon=True).start()
other = rille.Client(nodes[0].dir)
c.need(lambda: nodes[0].call("get", "map.coarse", batch[-1][1]).returncode == 0, 10, "the batch is not saved")
began = time.monotonic()
other.write("finding", "ice", b"at the third bend")
took = time.monotonic() - began
lab.verdict(took < 5, f"after the batch was saved and readable, a finding of 17 bytes took {took:.2f} s")
