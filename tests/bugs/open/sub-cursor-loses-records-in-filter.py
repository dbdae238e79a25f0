"""A named cursor repeats what the application has not finished with (P3).

`rille sub --cursor | grep … | PROGRAM`: the filter reads all three findings, and the program dies after the first. The next run must give the other two.
--control: `sub` runs the program itself.
"""

import subprocess

import lab
from clients_lab import CONTROL, team

lander, _ = team(2)
for key in "abc":
    lander.call("put", "finding", key, "basalt")
sub = f"{lab.RILLE} sub finding --cursor survey --no-follow -n {lander.dir}"
dies = """-- sh -c 'test "$RILLE_KEY" = a'""" if CONTROL else "| grep basalt | head -n 1"
subprocess.run(f"{sub} {dies}", shell=True, capture_output=True)
again = subprocess.run(sub, shell=True, capture_output=True).stdout.count(b"basalt")
lab.verdict(again >= 2, f"{again} of the two unfinished findings come again")
