"""From ros2.md: at a restart of the bridge "a transient-local publisher's history is not written again".

One latched publisher has sent "go", and never sends again. Three others (depth 1) send while the rover's bridge restarts.
Expected: the lander's subscriber, which ran all along, hears those three and not "go" again. Which publisher the new
bridge hears first is chance, so there are up to four rounds. With --control the bridge does not restart.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, verdict

lander, rover = robots(2, [{"name": "/mode", "type": "map.coarse", "qos": "transient-local"}])
lander.start_bridge(), rover.start_bridge()
heard = lander.program().subscriber("/n1/mode", latched=True)
others = [rover.program().publisher("/mode", latched=True, depth=1) for _ in range(3)]
silent = rover.program().publisher("/mode", latched=True, depth=1)
need(lambda: heard.matched and all(it.matched for it in [silent, *others]), "discovery")
for publisher, text in zip([silent, *others], ["go", "a", "b", "c"]):
    publisher.write(text)
    need(lambda: text in heard.texts, "the first messages arrive")
for round in range(4):
    before, texts = len(heard.texts), [f"stop{round}{part}" for part in "abc"]
    if not CONTROL:
        rover.stop_bridge()
    for publisher, text in zip(others, texts):
        publisher.write(text)
    time.sleep(0.3)
    if not CONTROL:
        rover.start_bridge()
    need(lambda: set(texts) <= set(heard.texts), "the new messages arrive")
    time.sleep(2)
    if heard.texts.count("go") > 1:
        break
verdict(
    heard.texts.count("go") == 1, f"{DDS}: 'go' was published once, first; the subscriber heard {heard.texts}"
)
