"""Each message of a bulk `all` topic reaches a subscriber once.

The subscriber's bridge gets SIGTERM just after a message has arrived, and is started again. Expected: no message comes
twice. With --control the stop comes 3 s after the message.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
lander.start_bridge()
heard = lander.program().subscriber("/n1/notes")
for number in range(4):
    rover.put("finding", "/notes", number)
    need(lambda: str(number) in heard.texts, "the message arrives")
    CONTROL and time.sleep(3)
    lander.stop_bridge()
    lander.start_bridge()
    time.sleep(4)
verdict(heard.texts == list("0123"), f"{DDS}: 0-3 were written; the subscriber got {heard.texts}")
