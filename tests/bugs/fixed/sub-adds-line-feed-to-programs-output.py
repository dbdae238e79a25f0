"""`rille sub --cursor -- PROGRAM` leaves the program's output as the program wrote it.

A script gathers the pieces of a binary log with `rille sub finding --cursor c --no-follow -- cat >> FILE`, and runs it after each piece.
The file must be the payloads, end to end. Model-written.
--control: the script runs once, after all pieces.
"""

import subprocess

import lab

node = lab.team(2)[0].start()
pieces, path = [bytes([number]) * 4 for number in (1, 2, 3)], lab.FOLDER / "gathered"


def gather() -> None:
    with path.open("ab") as file:
        words = [lab.RILLE, "sub", "finding", "--cursor", "c", "--no-follow", "-n", node.dir, "--", "cat"]
        subprocess.run(words, stdout=file, check=True, timeout=30)


for piece in pieces:
    lab.need(lambda piece=piece: node.call("put", "finding", "k", data=piece).returncode == 0, 0, "no write")
    if not lab.CONTROL:
        gather()
gather()
lab.verdict(path.read_bytes() == b"".join(pieces), f"the file has {path.read_bytes().hex(' ')}")
