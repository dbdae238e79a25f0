"""A program that subscribes with another message type is no subscriber, and harms no other.

Two rovers send poses. Beside the lander's real subscribers, one program subscribes to /n1/odom as std_msgs/Char.
Expected: the real ones go on getting both rovers' poses. With --control the second program has the right type.
"""

import threading
import time

import rille

import lab
from connectors_lab import CONTROL, cdr, need, now, robots, verdict

lander, *rovers = robots(3, [{"name": "/odom", "type": "pose"}], 20_000_000)
lander.start_bridge(env={"XDG_STATE_HOME": str(lab.FOLDER / "state")})
program = lander.program()
real = {rover.name: program.subscriber(f"/{rover.name}/odom") for rover in rovers}
lander.program().subscriber("/n1/odom", message="String" if CONTROL else "Char")
need(lambda: all(it.matched for it in real.values()), "discovery")
time.sleep(3)
sent = {"n1": [], "n2": []}


def drive(rover, gap: float) -> None:
    times, client = sent[rover.name], rille.Client(rover.node.dir)
    while True:
        time.sleep(gap)
        try:
            times.append(now())
            client.write("pose", "/odom", cdr(str(len(times) - 1)))
        except rille.Error:
            pass


# n1 is fast only so that the case is short.
for rover, gap in zip(rovers, [0.0005, 0.1]):
    threading.Thread(target=drive, args=[rover, gap], daemon=True).start()
need(lambda: len(real["n1"].got) >= 8150, "8,150 poses arrive", 240)
time.sleep(4)
start = now()
time.sleep(6)
late = {
    name: [round(at - sent[name][int(text)], 2) for at, text in it.got if at > start]
    for name, it in real.items()
}
wrote = {name: sum(at > start for at in times) for name, times in sent.items()}
print(lander.warnings(), end="")
verdict(
    all(len(late[name]) > wrote[name] / 4 for name in real),
    f"after {len(real['n1'].got)} poses of n1, in 6 s: "
    + "; ".join(
        f"{name} wrote {wrote[name]}, {len(it)} came, up to {max(it, default=0)} s old"
        for name, it in late.items()
    ),
)
