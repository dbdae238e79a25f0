#!/usr/bin/env python3
"""An export has each record once, in its stream's order.

a writes three alerts that live for ten minutes, and waits for each to be replicated. It then restarts twice, and writes one more
each time. b runs throughout. Expected: b's export has the five, in order. `--control`: no restarts.
"""

import json
import subprocess
import time

import values_lab as lab

ALERT = '[[type]]\nname = "alert"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'

a, b = lab.Team("ab", lab.TYPES + ALERT).start()
writer = a.client()
for key in "12345":
    if key in "45" and not lab.CONTROL:
        a.kill()
        a.start()
        time.sleep(2)
    writer.wait_replicated(writer.write("alert", key, b"rockfall"), timeout=20) or lab.give_up(
        "not replicated"
    )
b.stop()
lines = subprocess.check_output([lab.RILLE, "export", b.dir, "--type", "alert"]).splitlines()
keys = "".join(json.loads(line).get("key", "-") for line in lines)
lab.verdict(keys == "12345", f"the keys in b's export: {keys}")
