#!/usr/bin/env python3
"""A neighbour has a time-sensitive record within 500 ms, from a second after its writer is back.

a writes 1,200 alerts that live for ten minutes, and b gets them all. a writes one more in a short dropout, and is killed and started again.
Two seconds after they have met, a writes an alert every half second. b lacks one small record. Expected: each new one is on time.
`--control`: no restart. `--no-dropout`: b has missed nothing, which passes.
"""

import os
import sys
import threading
import time

import rille

import values_lab as lab

ALERT = '[[type]]\nname = "alert"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\nmax_bytes = 1000\nmax_rate = 50\n'

team = lab.Team("ab", lab.TYPES + ALERT)
a, b = team.start()
writer, arrived = a.client(), {}


def listen():
    for event in b.client().subscribe("alert"):
        if isinstance(event, rille.Record):
            arrived.setdefault(event.key, time.monotonic())


threading.Thread(target=listen, daemon=True).start()
for index in range(1200):
    while True:
        time.sleep(0.02)
        try:
            writer.write("alert", f"old{index}", os.urandom(1000))
            break
        except rille.OverRate:
            pass
lab.need(lambda: len(arrived) == 1200, 20, "b lacks alerts")
if "--no-dropout" not in sys.argv:
    team.groups()
writer.write("alert", "missed", b"!")
time.sleep(0.3)
if not lab.CONTROL:
    a.kill()
    a.start()
team.join()
writer.wait_received(writer.write("finding", "met", b""), "b", timeout=30)
time.sleep(2)
called = {}
for index in range(6):
    called[f"new{index}"] = time.monotonic()
    writer.write("alert", f"new{index}", b"rockfall")
    time.sleep(0.5)
lab.until(lambda: called.keys() <= arrived.keys(), 45)
took = [round(arrived.get(key, float("inf")) - at, 2) for key, at in called.items()]
lab.verdict(max(took) <= 0.5, f"seconds until b had each new alert: {took}")
