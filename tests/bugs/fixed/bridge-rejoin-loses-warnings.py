"""The living messages of a time-sensitive `all` topic reach a reliable ROS subscriber that runs throughout.

A rover sends 15 warnings a second, which live for 60 s. On the lander an unrelated ROS program is frozen for longer than its lease.
Expected: the lander's subscriber, in another process, gets them all. With --control nothing is frozen.
With --restart the bridge is stopped with SIGTERM and started at once instead.
"""
# Variants: --restart

import signal
import sys
import threading
import time

import rille

import lab
from connectors_lab import CONTROL, DDS, LEASE, Robot, cdr, need, spans, verdict

nodes = lab.team(2)
for node in nodes:
    file = node.dir / "team.toml"
    file.write_text(file.read_text().replace('priority = 1\nexpiry = "2s"', 'priority = 1\nexpiry = "60s"'))
    node.start()
lander = Robot(nodes[0], 1, [{"name": "/alarm", "type": "warning"}])
env = {"XDG_STATE_HOME": str(lab.FOLDER / "state")}
lander.start_bridge(env=env)
alarms = lander.program().subscriber("/n1/alarm")
other = lander.program()
other.publisher("/unrelated")
need(lambda: alarms.matched, "discovery")
time.sleep(3)
sent, done = [], threading.Event()


def warn() -> None:
    with rille.Client(nodes[1].dir) as client:
        while not done.wait(1 / 15):
            try:
                client.write("warning", "/alarm", cdr(str(len(sent))))
                sent.append(len(sent))
            except rille.OverRate:
                pass


writer = threading.Thread(target=warn)
writer.start()
need(lambda: alarms.texts, "the first warning arrives")
if "--restart" in sys.argv:
    lander.stop_bridge()
    lander.start_bridge(env=env)
else:
    other.signal(0 if CONTROL else signal.SIGSTOP)
    time.sleep(LEASE + 4)
    other.signal(signal.SIGCONT)
time.sleep(6)
done.set()
writer.join()
need(lambda: str(sent[-1]) in alarms.texts, "the last warning arrives")
need(lambda: len(lander.stored("warning", "/alarm")) == len(sent), "the lander's node has all warnings")
print(lander.warnings(), end="")
missing = sorted(set(sent) - set(map(int, alarms.texts)))
verdict(not missing, f"{DDS}: of {len(sent)} warnings the subscriber lacks {spans(missing)}")
