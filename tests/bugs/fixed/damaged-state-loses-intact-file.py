"""A node keeps each file until it is removed (70).

One bit of a delivered file's state is flipped at its recipient. The bytes beside it are intact, and are the only copy.
--origin: the same at the origin of a file that has yet to be sent. --control: nothing is damaged.
"""
# Variants: --origin

import sys

from files_lab import CONTROL, Team, folder, made, verdict

ORIGIN = "--origin" in sys.argv
rover, lander = Team("rover", "lander").start()
if ORIGIN:
    lander.stop()
sent = rover.json("send", "file", made("scan", content := b"scan" * 200_000), *["--wait"] * (not ORIGIN))
# A listing is answered only after the manifest has been saved.
rover.transfers()
(victim := rover if ORIGIN else lander).stop()
state = victim.dir / "files" / f"{sent['id']}.state"
state.write_bytes(bytes([(old := state.read_bytes())[0] ^ (not CONTROL)]) + old[1:])
for node in {victim, lander}:
    node.start()
done = lander.call("receive", "file", "scan", "--into", into := folder(), "--timeout", "60s")
verdict([path.read_bytes() for path in into.iterdir()] == [content], f"receive says {done.stderr.decode()}")
