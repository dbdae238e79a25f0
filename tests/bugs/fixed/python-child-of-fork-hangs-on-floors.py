"""Threads may share `rille.Client`, and in a child of `fork` it connects anew (api.md).

A thread scans 2,000 values again and again, while the program forks 40 workers in turn that each read one value. Expected: each ends.
--control: there is no such thread. --reads: each worker must get its value, as on 0.6.0.
"""
# Variants: --reads

import faulthandler
import os
import sys
import threading
import time

import rille

import lab
from clients_lab import CONTROL, team

client = rille.Client(team(2)[0].dir)
client.write_batch([("map.coarse", f"tile-{number}", b"x") for number in range(2000)])


def scan() -> None:
    while not CONTROL:
        list(client.scan("map.coarse", ""))


threading.Thread(target=scan, daemon=True).start()
hung = 0
for workers in range(1, 41):
    time.sleep(0.03)
    if not (child := os.fork()):
        faulthandler.dump_traceback_later(8, exit=True)
        try:
            client.get("map.coarse", "tile-1")
        except rille.Invalid as error:
            assert "fork" in str(error)
            os._exit("--reads" in sys.argv)
        os._exit(0)
    hung += os.waitpid(child, 0)[1] != 0
    if hung == 3:
        break
lab.verdict(not hung, f"{hung} of {workers} workers hung or failed")
