"""A change of the team never lowers `disk_faults` in silence, whichever client makes it.

Four voters survive two lost disks. Growing to five, and back to four, leaves that. Retiring another through a client lowers it to one.
"""

from pathlib import Path

from relays_lab import Team, until, verdict

team = Team("voter", "voter", "voter", "voter")
a, b, _, d = team.start()


def warned() -> list[bool]:
    return ["survive fewer lost disks" in Path(f"{node.dir}.log").read_text() for node in (a, b)]


a.client.retire(team.add(a, "voter").name, force=True, timeout=60)
assert a.client.status().roster.disk_faults == 2 and not any(warned())
a.client.retire(d.name, force=True, timeout=60)
assert a.client.status().roster.disk_faults == 1
verdict(until(lambda: all(warned()), 30), f"the logs of two voters tell of it: {warned()}")
