#!/usr/bin/env python3
"""A subscriber gets a lost disk's time-sensitive records after newer ones, and they lack `is_late`.

n1 is restored from a backup, and catches up. While n2 is paused, n1 writes a0 to a4, is restored from that backup again, and writes b0 to b7.
Expected: on n2, a record that comes after a later one has `is_late`: "It is from before the fault, and the subscriber has passed later ones".
--control: n1 is restored only the second time.   --apart: n2 is out of range, and not paused.
"""

import signal
import sys
import time

import rille

import lab
from record_lab import kind, team

radio, nodes = team(3, [kind("alert", "all", "time-sensitive", expiry="3600s")])
radio.groups([0, 1, 2])
_, writer, reader = (node.start() for node in nodes)
client, written = rille.Client(writer.dir), []


def write(*texts: str, then: float = 0) -> None:
    for text in texts:
        client.write("alert", "", text.encode())
        written.append(text)
        time.sleep(0.1)
    time.sleep(then)


def restart(backup=None) -> None:
    writer.kill()
    writer.reboot()
    if backup:
        writer.restore(backup)
    writer.start()


def replay(token):
    subscription = rille.Client(reader.dir).subscribe("alert", token=token, follow=False)
    return [it for it in subscription if isinstance(it, rille.Record)], subscription.token()


write("o0", "o1", then=1)
writer.stop()
backup = writer.back_up()
writer.start()
write("p0", "p1", then=1)
restart(None if lab.CONTROL else backup)
write("q0", "q1", then=3)
restart()
write("r0", "r1", then=2)
_, token = replay(None)

radio.groups()
writer.kill()
writer.start()
write("a0", "a1")
if "--apart" in sys.argv:
    radio.groups([0, 1])
else:
    reader.process.send_signal(signal.SIGSTOP)
    radio.groups([0, 1, 2])
write("a2", "a3", "a4", then=1)
radio.groups([1, 2])
restart(backup)
write("b0", "b1", then=0.7)
radio.groups([0, 1, 2])
write("b2", "b3", then=1)
radio.groups([1, 2])
write("b4", "b5", then=1)
reader.process.send_signal(signal.SIGCONT)
time.sleep(1.5)
write("b6")
radio.groups([0, 1, 2])
time.sleep(3)
write("b7", then=1)

records, _ = replay(token)
places = [written.index(record.payload.decode()) for record in records]
lab.need(lambda: {written.index("a4"), written.index("b7")} <= set(places), 0, "n2 lacks records")
lab.verdict(
    all(record.is_late or places[i] == max(places[: i + 1]) for i, record in enumerate(records)),
    "n2 gives " + " ".join(record.payload.decode() + "(late)" * record.is_late for record in records),
)
