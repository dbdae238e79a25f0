"""P2: an export has every record whose replication to that node was confirmed.

A rover writes one batch of 20 readings under one key, of a time-sensitive `all` type with `max_rate = 2000`, and waits for the replication
of each. Expected: the lander's export has all 20. With --control `max_rate` is 1000.
"""

import json

import values_lab as lab

RATE = 1000 if lab.CONTROL else 2000
TYPE = f'[[type]]\nname = "reading"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "30s"\nmax_rate = {RATE}\nmax_bytes = 32\n'

lander, rover = lab.Team("ab", lab.TYPES + TYPE, rate_bps=20_000_000).start()
client = rover.client()
sent = [str(number) for number in range(20)]
for receipt in client.write_batch([("reading", "imu", text.encode()) for text in sent]):
    if not client.wait_replicated(receipt, timeout=20):
        lab.give_up("a reading expired")
lander.stop()
export = lab.subprocess.run([lab.RILLE, "export", lander.dir, "--type", "reading"], capture_output=True)
texts = [json.loads(line).get("text") for line in export.stdout.splitlines()]
lab.verdict(
    texts == sent, f"of 20 replicated records the export has {texts}, and its status is {export.returncode}"
)
