#!/usr/bin/env python3
"""A client takes the node's directory (api.md). Python's finds no node whose path has a comma. --control: a hyphen instead."""

import rille

import lab

node = lab.team(2)[0]
node.dir = node.dir.parent.rename(lab.FOLDER / ("kestrel-day-2" if lab.CONTROL else "kestrel, day 2")) / "n0"
assert node.start().call("status").returncode == 0
try:
    lab.verdict(True, f"it reaches {rille.Client(node.dir, patience=1).status().node}")
except rille.NodeDown as error:
    lab.verdict(False, f"`rille status` reaches the node, but Python says: {error}")
