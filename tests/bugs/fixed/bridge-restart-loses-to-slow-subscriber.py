"""Two reliable, volatile subscribers that run throughout a restart of the bridge get every message.

A rover sends ten warnings a second, which live for 60 s. The lander's bridge is stopped and started, and one subscriber is frozen for
its first 8 s, so that the two find each other late. Expected: both subscribers get all, once and in order. With --control none is frozen.
With --bulk the messages are a backlog. With --kill the bridge gets SIGKILL, and may repeat some.
With --gone the slow subscriber is killed instead, and the other must still get all.
With --one-way a firewall takes the place of the freeze: the bridge finds the subscriber at once, which does not learn of its publisher. Needs nft and Fast DDS.
"""
# Variants: --bulk, --gone, --one-way

import signal
import subprocess
import sys
import threading
import time

import rille

import lab
from connectors_lab import CONTROL, DDS, Robot, cdr, need, spans, verdict

KIND = "finding" if "--bulk" in sys.argv else "warning"
KILL = "--kill" in sys.argv
# The first program of domain 1 has this port for discovery. Acknowledgements are short, and descriptions of publishers long.
ONE_WAY = (
    "table ip lab { chain in { type filter hook input priority 0; udp dport 7660 udp length > 300 drop; }; }"
)

nodes = lab.team(2)
for node in nodes:
    file = node.dir / "team.toml"
    file.write_text(file.read_text().replace('priority = 1\nexpiry = "2s"', 'priority = 1\nexpiry = "60s"'))
    node.start()
lander = Robot(nodes[0], 1, [{"name": "/alarm", "type": KIND}])
slow = lander.program(udp=True).subscriber("/n1/alarm")
own = slow.program.publisher("/unrelated")
own.write("started")
need(lambda: own.wrote, "the first program starts")
prompt = lander.program().subscriber("/n1/alarm")
lander.start_bridge()
need(lambda: slow.matched and prompt.matched, "discovery")
time.sleep(4)
sent, done = [], threading.Event()


def warn() -> None:
    with rille.Client(nodes[1].dir) as client:
        while not done.wait(0.1):
            client.write(KIND, "/alarm", cdr(str(len(sent))))
            sent.append(len(sent))


writer = threading.Thread(target=warn)
writer.start()
need(lambda: slow.texts and prompt.texts, "the first message arrives")
lander.stop_bridge(signal.SIGKILL if KILL else signal.SIGTERM)
if "--one-way" in sys.argv:
    need(lambda: not slow.matched, "the bridge leaves")
    subprocess.run(["nft", ONE_WAY], check=True)
    lander.start_bridge()
    time.sleep(8)
    assert not slow.matched, "the firewall has not hidden the publisher"
    subprocess.run(["nft", "delete table ip lab"], check=True)
elif "--gone" in sys.argv:
    slow.program.kill()
    lander.start_bridge()
    slow = prompt
else:
    slow.program.signal(0 if CONTROL else signal.SIGSTOP)
    lander.start_bridge()
    time.sleep(8)
    slow.program.signal(signal.SIGCONT)
time.sleep(4)
done.set()
writer.join()
need(lambda: all(str(sent[-1]) in it.texts for it in (slow, prompt)), "the last message arrives")
print(lander.warnings(), end="")
got = [list(map(int, dict.fromkeys(it.texts) if KILL else it.texts)) for it in (slow, prompt)]
verdict(
    got == [sent, sent],
    f"{DDS}: of {spans(sent)} the slow subscriber got {spans(got[0])}, and the other {spans(got[1])}",
)
