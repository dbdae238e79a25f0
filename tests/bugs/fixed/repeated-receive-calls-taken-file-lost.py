"""`lost` means that a file cannot arrive.

The rover takes a file by its id, and repeats that command out of the lander's range, as after a crash. The file is in the folder,
so files.md says that the repeat succeeds. It hangs instead, and both nodes then say that the rover has lost the file.
--control: the command is not repeated.
"""

import time

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("lander", "rover", "mule")
lander, rover, mule = team.start()
team.groups([lander, rover])
sent = lander.json("send", "file", made("plan", b"two"))
time.sleep(2)
words = ("receive", "file", "plan", "--id", sent["id"], "--into", folder(), "--timeout")
assert rover.call(*words, "10s").returncode == 0
time.sleep(2)
team.groups([lander, mule])
need(lambda: lander.transfers()[-1]["state"] == "delivered", 20, "not delivered")
again = None if CONTROL else rover.call(*words, "3s").returncode
team.groups(team.nodes)
time.sleep(15)
said = rover.transfers()[-1]["state"], lander.transfers()[-1]["recipients"][0]["state"]
verdict(
    not again and "lost" not in said, f"the repeat exits with {again}; the rover and the lander say {said}"
)
