"""A service starts the bridge with nothing sourced, and names a release in /opt/ros by ROS_DISTRO or by --distro.

Expected: both carry messages, and stop on SIGTERM. A setup.bash that gives no ROS leads to a refusal, and not to a loop.
"""

import subprocess

import lab
from connectors_lab import DDS, SETUP, need, robots, until, verdict

releases = lab.FOLDER / "opt/ros"
for name, text in ("working", f'source "{SETUP}"'), ("broken", ""):
    (releases / name).mkdir(parents=True)
    (releases / name / "setup.bash").write_text(text)
# The lab has a mount namespace of its own.
subprocess.run(
    ["mount", "-t", "overlay", "-o", f"lowerdir={releases.parent}:/opt", "none", "/opt"], check=True
)
lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
bare = ["env", "-u", "LD_LIBRARY_PATH"]
status = lander.start_bridge("--distro", "broken", prefix=bare).bridge.wait(20)
is_refused = status == 1 and "source the setup.bash" in lander.warnings()
lander.start_bridge("--distro", "working", prefix=bare)
rover.start_bridge(env={"ROS_DISTRO": "working"}, prefix=bare)
notes, heard = rover.program().publisher("/notes"), lander.program().subscriber("/n1/notes")
need(lambda: notes.matched, "discovery")
notes.write("first")
until(lambda: heard.got, 20)
lander.stop_bridge(), rover.stop_bridge()
statuses = [lander.bridge.returncode, rover.bridge.returncode]
verdict(
    is_refused and heard.texts == ["first"] and statuses == [0, 0],
    f"{DDS}: the subscriber got {heard.texts}; the bridges ended with {statuses}; the lander's logged {lander.warnings()!r}",
)
