"""`rille send --wait` exits with 0 once every unretired recipient has had the file whole.

The team has an observer. The rover's log is emptied while the mule, a voter and no recipient, is off. It then sends a new file,
whose `to` names only the lander. --control: the mule stays on.
"""

import time

from files_lab import CONTROL, Team, made, verdict

lander, rover, laptop, mule = Team("lander", "rover", "laptop=observer", "mule", to=["lander"]).start()
assert rover.call("send", "file", made("first", b"1"), "--wait", "--timeout", "20s").returncode == 0
time.sleep(5)
if not CONTROL:
    mule.kill()
rover.stop()
rover.wipe()
rover.start()
done = rover.call("send", "file", made("scan", b"scan"), "--wait", "--timeout", "45s")
verdict(
    done.returncode == 0,
    f"send exits with {done.returncode}; the lander has it {lander.transfers()[-1]['state']}",
)
