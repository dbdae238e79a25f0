"""A claim that was given up is not left held, though its node is made a relay before a teammate has heard of that.

A node that hears nobody claims a task with a deadline, and its teammates carry the grant through. It then leaves, and gets another role.
Expected: once it is back, a teammate gets the task.
--control: it is made an observer.
"""

from claims_lab import CONTROL, Radio, give_up, start, team, until
from lab import verdict

radio = Radio()
rover, rival, *_ = nodes = team(5, radio=radio)
start(nodes)
rover.ask("claims", "--mine")
radio.linked = lambda _, listener: listener != int(rover)
given_up = rover.ask("claim", "pit", "--within", "2s")
radio.linked = lambda *pair: int(rover) not in pair
refusal = rival.ask("claim", "pit")
change = rival.ask("team", "change", "--set", rover.name, "--role", "observer" if CONTROL else "relay")
if [each["outcome"] for each in (given_up, refusal, change)] != ["given-up", "refused", "changed"]:
    give_up(f"{given_up}, {refusal}, {change}")
radio.heal()
is_free = until(lambda: rival.ask("claim", "pit")["outcome"] == "granted", 20, 1)
verdict(is_free, f"a teammate's claim: {rival.ask('claim', 'pit')}")
