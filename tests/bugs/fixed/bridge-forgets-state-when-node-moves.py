#!/usr/bin/env python3
"""A restart of the bridge repeats no transient-local history, and a late subscriber gets the backlog that the node still has, if `--state`
is kept (ros2.md). Moving a node's directory loses nothing (recovery.md).

The rover has published 10 notes (transient-local), and the lander 10 that the rover's recorder has not taken within --patience.
The rover's node and bridge are stopped, its directory is renamed, and both start again with the same --state.
The lander's subscriber gets the rover's notes twice, and the rover's recorder none of the lander's.
--control: the directory keeps its name.
"""

import time

from connectors_lab import CONTROL, lab, need, robots, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": "transient-local"}])
options = "--state", str(lab.FOLDER / "state"), "--patience", "3s"
lander.start_bridge(*options), rover.start_bridge(*options)
source, heard = rover.program().publisher("/notes", latched=True), lander.program().subscriber("/n1/notes")
for number in range(10):
    source.write(number)
    lander.put("finding", "/notes", number)
need(lambda: len(heard.got) == 10 and len(rover.stored("finding", "/notes")) == 20, "the notes cross")
time.sleep(5)

rover.stop_bridge()
rover.node.process.terminate()
rover.node.process.wait()
if not CONTROL:
    rover.node.dir = rover.node.dir.rename(rover.node.dir.with_name("moved"))
rover.node.start()
rover.start_bridge(*options)
recorder = rover.program().subscriber("/n0/notes")
need(lambda: recorder.matched, "the recorder finds the bridge")
time.sleep(5)
source.write("last")
lander.put("finding", "/notes", "last")
need(lambda: "last" in heard.texts and "last" in recorder.texts, "later notes arrive")
counts = len(heard.got) - 1, len(recorder.got) - 1
verdict(
    counts == (10, 10),
    "of 10 notes each, the lander's subscriber got %d and the rover's recorder %d" % counts,
)
