"""The bridge publishes no expired message.

A rover sends five warnings a second, with the default expiry of 2 s. The lander's bridge is frozen for 6 s,
two seconds after its start. Expected: the subscriber gets no warning that is older than 2 s.
With --control the bridge is frozen five seconds after its start.
"""

import signal
import threading
import time

import rille

import lab
from connectors_lab import CONTROL, DDS, cdr, need, now, robots, verdict

lander, rover = robots(2, [{"name": "/alarm", "type": "warning"}])
alarms = lander.program().subscriber("/n1/alarm")
times, done = [], threading.Event()


def warn() -> None:
    with rille.Client(rover.node.dir) as client:
        while not done.wait(0.2):
            times.append(now())
            client.write("warning", "/alarm", cdr(str(len(times) - 1)))


writer = threading.Thread(target=warn, daemon=True)
writer.start()
time.sleep(1)
lander.start_bridge(env={"XDG_STATE_HOME": str(lab.FOLDER / "state")})
need(lambda: alarms.got, "the first warning arrives")
# Between two warnings, so that none is on its way from the bridge to the subscriber.
time.sleep(4.1 if CONTROL else 0.3)
lander.bridge.send_signal(signal.SIGSTOP)
time.sleep(6)
lander.bridge.send_signal(signal.SIGCONT)
time.sleep(3)
done.set()
writer.join()
need(lambda: str(len(times) - 1) in alarms.texts, "the last warning arrives")
ages = {int(text): round(at - times[int(text)], 2) for at, text in alarms.got}
stale = {number: age for number, age in ages.items() if age > 2.5}
print(lander.warnings(), end="")
verdict(
    not stale,
    f"{DDS}: of {len(ages)} warnings that were published, these had expired, with their ages: {stale}",
)
