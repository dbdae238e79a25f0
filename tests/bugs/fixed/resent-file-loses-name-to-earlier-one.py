"""A name stands for the last file that any teammate has sent under it (guide/files.md).

Two landers are out of range. The first sends plan A, the second plan B, and two seconds later the first sends A again. Then all meet.
--control: the last plan differs from the first by a byte.
"""

import time

import rille

from record_lab import CONTROL, FOLDER, kind, team, until, verdict

radio, nodes = team(3, [kind("file", "all", "key", files=True)])
radio.groups([node.start() for node in nodes])
first, second, rover = (rille.Client(node.dir) for node in nodes)
assert until(lambda: all(client.status().in_step for client in (first, second, rover)), 30)
radio.groups()
for sender, text in (first, "A"), (second, "B"), (first, "A." if CONTROL else "A"):
    (FOLDER / "plan").write_text(text)
    sender.send_file("file", FOLDER / "plan")
    time.sleep(2)
radio.groups(nodes)
assert until(lambda: sum(file.bytes == file.size for file in rover.transfers()) >= 2, 30)
time.sleep(3)
rover.receive_file("file", "plan", into=FOLDER / "files", timeout=30)
got = (FOLDER / "files" / "plan").read_text()
verdict(got == text, f"the last plan sent is {text!r}, and the name gives {got!r}")
