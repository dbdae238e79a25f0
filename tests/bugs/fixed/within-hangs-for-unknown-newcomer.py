"""`claim(within=2)` answers after two seconds at most.

n0 cannot write `newcomers.toml`, so it goes on without a node that the team adds. That node takes a task, and n0 claims it with a deadline.
Expected: `GivenUp`, or any other answer, in time.
--control: n0 can write the file.
"""

import time

from claims_lab import CONTROL, Radio, add, give_up, need, start, team
from lab import verdict

rover, lander, _ = nodes = team(3, radio=Radio())
start(nodes)
if not CONTROL:
    # Root may write anywhere, so this stands for a directory that is read-only.
    (rover.dir / "newcomers.toml.new").mkdir()
(newcomer,) = add(lander, "n3")
need(newcomer.start().votes, 40, "the newcomer does not vote")
if (
    newcomer.ask("claim", "pit")["outcome"] != "granted"
    or rover.ask("claim", "other", "--within", "9s")["outcome"] != "granted"
):
    give_up("a task was not granted")
began = time.monotonic()
answer = rover.ask("claim", "pit", "--within", "2s", timeout=30)
took = time.monotonic() - began
verdict(took < 5, f"after {took:.1f} s: {answer}")
