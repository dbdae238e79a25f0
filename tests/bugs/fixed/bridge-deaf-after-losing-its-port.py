"""The topics go on when Fast DDS has removed the files through which the bridge receives.

Publishers can do that at the end of a pause of the bridge, which `bridge-pause-still-expires-programs` plays. Here the files are
removed by hand. A program then starts and publishes. Expected: the node gets every message. With --control the files stay.
"""

from pathlib import Path

from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

_, rover = robots(2, [{"name": "/notes", "type": "finding"}])
rover.start_bridge()
need(rover.log.read_text, "the bridge starts")
ports = [path for path in Path("/dev/shm").glob("fast*_port*") if path.name[-1].isdigit()]
assert ports or DDS != "fast", "the bridge has no port in shared memory"
for port in [] if CONTROL else ports:
    port.unlink()
notes = rover.program().publisher("/notes")
need(lambda: notes.matched, "discovery")
for number in range(20):
    notes.write(number)
stored = lambda: list(map(int, rover.stored("finding", "/notes")))
holds = until(lambda: stored() == list(range(20)), 40)
verdict(holds, f"{DDS}: of 0-19 the node has {spans(stored())}; the bridge logged {rover.warnings()!r}")
