"""A command waits until its deadline for a robot that is off (guide/commands.md).

The rover takes "sleep" and is switched off. The lander restarts cleanly, and calls the mule. Over one expiry after "sleep" it sends
"drill" to the rover, which wakes two seconds later. No disk has a fault. "drill" is never handed over.
--control: the lander does not restart.
"""

import subprocess
import time

from files_lab import CONTROL, Team, folder, verdict, with_expiry

team = Team("rover", "lander", "mule", change=lambda text: with_expiry(text, "command", "20s"))
rover, lander, mule = team.start()
done = folder() / "done"
rover.spawn("serve", "command", stdout=done.open("w"))
mule.spawn("serve", "command", stdout=subprocess.DEVNULL)
assert lander.call("call", "command", "rover", "sleep").returncode == 0
rover.stop()
if not CONTROL:
    lander.stop()
    lander.start()
assert lander.call("call", "command", "mule", "ping").returncode == 0
time.sleep(45)
call = lander.spawn("call", "command", "rover", "drill")
time.sleep(2)
rover.start()
time.sleep(4)
has_it = b"drill" in rover.call("sub", "command", "--no-follow").stdout
status = call.wait()
got = done.read_text().split()[1::2]
verdict(
    status == 0,
    f"the rover's node had 'drill' in time: {has_it}; its program got {got}; the call ended with {status}",
)
