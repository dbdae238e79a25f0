"""The living messages of a time-sensitive `all` topic reach a reliable ROS subscriber that runs throughout.

Two rovers each send five warnings a second, with the default expiry of 2 s. The lander's program subscribes to n1's alone.
The lander's bridge is stopped with SIGTERM and started at once. Expected: the subscriber gets all that n1 wrote.
With --control the program subscribes to n2's too.
"""

import random
import threading
import time

import rille

import lab
from connectors_lab import CONTROL, DDS, cdr, need, now, robots, spans, verdict

lander, *rovers = robots(3, [{"name": "/alarm", "type": "warning"}])
env = {"XDG_STATE_HOME": str(lab.FOLDER / "state")}
lander.start_bridge(env=env)
program = lander.program()
alarms = program.subscriber("/n1/alarm")
if CONTROL:
    program.subscriber("/n2/alarm")
need(lambda: alarms.matched, "discovery")
time.sleep(4)
sent, done = {"n1": [], "n2": []}, threading.Event()


def warn(rover) -> None:
    times = sent[rover.name]
    with rille.Client(rover.node.dir) as client:
        while not done.wait(0.2 - now() % 0.2 + random.random() * 0.002):
            at = now()
            client.write("warning", "/alarm", cdr(str(len(times))))
            times.append(at)


writers = [threading.Thread(target=warn, args=[rover]) for rover in rovers]
for writer in writers:
    writer.start()
need(lambda: len(alarms.texts) > 5, "the first warnings arrive")
lander.stop_bridge()
started = now()
lander.start_bridge(env=env)
time.sleep(6)
done.set()
for writer in writers:
    writer.join()
times = sent["n1"]
need(lambda: str(len(times) - 1) in alarms.texts, "the last warning arrives")
ages = {int(text): round(at - times[int(text)], 2) for at, text in alarms.got}
print(lander.warnings(), end="")
print({number: ages.get(number) for number, at in enumerate(times) if started - 0.5 < at < started + 3.5})
missing = [number for number in range(len(times)) if number not in ages]
verdict(
    not missing,
    f"{DDS}: of {len(times)} warnings the subscriber lacks {spans(missing)}; the oldest was {max(ages.values())} s old",
)
