"""A close does not end a task that was granted after its caller had left.

A node is cut off some frames into `close`, and the call times out. A teammate is then granted a task with that prefix, and the node returns.
Expected: the teammate can complete it.
--control: the node is cut off before the call.
"""

import time

from claims_lab import CONTROL, Radio, give_up, start, team
from lab import verdict

radio = Radio()
closer, holder, third = nodes = team(3, radio=radio)
start(nodes)


def cut_after(frames: int) -> None:
    def linked(sender: int, listener: int) -> bool:
        nonlocal frames
        frames -= (sender, listener) == (int(closer), int(holder))
        return int(closer) not in (sender, listener) or frames >= 0

    radio.linked = linked


endings = []
for frames in range(1, 8):
    cut_after(-1 if CONTROL else frames)
    closer.ask("close", f"day-{frames}/", timeout=2)
    radio.split([holder, third])
    is_granted = holder.ask("claim", f"day-{frames}/pit")["outcome"] == "granted"
    radio.heal()
    time.sleep(4)
    if is_granted:
        endings.append(holder.ask("complete", f"day-{frames}/pit")["outcome"])
if not endings:
    give_up("each prefix was closed before the cut")
verdict("closed" not in endings, f"the holder's completions: {endings}")
