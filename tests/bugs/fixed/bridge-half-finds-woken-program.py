"""A program's topics go on when it wakes after its lease ran out.

A program publishes, subscribes, and is frozen for 5 s longer than its lease. The bridge's request to be told of its publishers anew is then dropped,
or with --subscribers that for its subscribers. Expected: messages flow both ways again, and a healthy subscriber gets each of its own once.
With --control nothing is dropped. Needs nft.
"""
# Variants: --subscribers

import signal
import sys
import time

from connectors_lab import CONTROL, DDS, LEASE, drop_requests, need, robots, until, verdict

PUBLICATIONS, SUBSCRIPTIONS = 0x3C2, 0x4C2

rover, teammate = robots(
    2, [{"name": "/notes", "type": "finding", "subscribers": 2}, {"name": "/log", "type": "finding"}]
)
frozen, healthy = rover.start_bridge().program(udp=True), rover.program()
log, heard = frozen.publisher("/log"), [it.subscriber("/n1/notes") for it in (frozen, healthy)]
steady = healthy.subscriber("/n1/log")
teammate.put("finding", "/notes", "before")
need(lambda: log.matched and all(it.got for it in heard), "messages flow")
time.sleep(3)
frozen.signal(signal.SIGSTOP)
time.sleep(LEASE + 5)
if not CONTROL:
    drop_requests(SUBSCRIPTIONS if "--subscribers" in sys.argv else PUBLICATIONS)
frozen.signal(signal.SIGCONT)
teammate.put("finding", "/notes", "after")
sent = [str(number) for number in range(50)]
for text in sent:
    teammate.put("finding", "/log", text)
    time.sleep(0.2)
is_heard = until(
    lambda: log.write("woken") or time.sleep(0.5) or "woken" in rover.stored("finding", "/log"), 30
)
is_served = until(lambda: steady.texts == sent and all(it.texts == ["before", "after"] for it in heard), 30)
verdict(
    is_heard and is_served,
    f"{DDS}: the bridge hears the program: {is_heard}; the subscribers got {[it.texts for it in heard]}, and {len(steady.got)} of {len(sent)}",
)
