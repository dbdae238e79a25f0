#!/usr/bin/env python3
"""An export destroys nothing that cannot be replaced.

`-o` names the operator's `team.key`, which `rille init` left beside the nodes. The guard knows only nodes' directories.
--control: `-o` names a new file.
"""

import subprocess
import sys

from lab import RILLE, team, verdict

a, _ = team(2)
a.start().call("put", "finding", "site", "basalt")
a.kill()
key = a.dir.parent / "team.key"
before = key.read_bytes()
done = subprocess.run(
    [RILLE, "export", a.dir, "-o", key.with_name("out.jsonl") if "--control" in sys.argv else key],
    capture_output=True,
)
verdict(
    key.read_bytes() == before,
    f"export exits with {done.returncode}; the key is intact: {key.read_bytes() == before}",
)
