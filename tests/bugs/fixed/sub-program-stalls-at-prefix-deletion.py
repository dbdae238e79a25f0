"""`rille sub -- PROGRAM` gives values again only after a prefix's deletion that came late, and that holds nothing up (reference/commands.md).

A deletion comes in order, and each later value must be given once. A teammate's older deletion then arrives. A signal must end the command
amid the repeats, and the cursor's next run must give them all, though its node has been restored and refuses reads.
"""

import shutil
import subprocess

import rille

import lab
from clients_lab import need, team

KEYS = [f"tile/{number:03}" for number in range(100)]
rover, lander = team(2)
words = [
    lab.RILLE,
    "sub",
    "map.coarse",
    "--cursor",
    "mirror",
    "--no-follow",
    "-n",
    rover.dir,
    "--",
    "sh",
    "-c",
]
take = lambda: subprocess.check_output([*words, "echo $RILLE_KEY"], text=True, timeout=120).split()
rover.stop()
lander.call("delete", "map.coarse", "--prefix", "ti")
lander.stop(), rover.start()
client = rille.Client(rover.dir)
client.delete_prefix("map.coarse", "tile/")
client.write_batch([("map.coarse", key, b"rock") for key in KEYS])
if (got := take()) != ["tile/", *KEYS]:
    lab.verdict(False, f"a deletion and {len(KEYS)} later values have run the program {len(got)} times")

lander.start()
need(
    lambda: b'"ti"' in rover.call("sub", "map.coarse", "--no-follow", "--json").stdout, "the deletion arrives"
)
lab.started.append(slow := subprocess.Popen([*words, "echo $RILLE_KEY; sleep 0.3"], stdout=subprocess.PIPE))
slow.stdout.readline(), slow.stdout.readline(), slow.terminate()
if (rest := len(slow.communicate()[0].split())) > len(KEYS) // 2:
    lab.verdict(False, f"the program has run {rest} times after the signal")

lander.stop(), rover.stop()
shutil.copytree(rover.dir / "log", copy := lab.FOLDER / "copy")
rover.wipe(), shutil.copytree(copy, rover.dir / "log"), rover.start()
got = take()
since = got[got.index("ti") :]
lab.verdict(set(KEYS) <= set(since), f"after the late deletion, the program has had {len(since)} events")
