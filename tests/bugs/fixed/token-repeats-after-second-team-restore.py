"""A stored token gives each record once when the whole team is put back from one announced backup, also for the second time.

A token that is refused is given up, and the program goes on from the present.

--control: the team is put back only once.
"""

import rille

import record_lab as lab

radio, nodes = lab.team(2, [lab.kind("finding", "all", "mission-critical")])
radio.groups([node.start() for node in nodes])
a, token, got = nodes[0], None, []


def write_and_read(key):
    global token
    with rille.Client(a.dir) as client, client.subscribe("finding", token=token) as findings:
        assert client.wait_replicated(client.write("finding", key, b"x"), timeout=40)
        try:
            while key not in got:
                got.append(getattr(findings.next(timeout=40), "key", "gap"))
            token = findings.token()
        except rille.Invalid:
            assert key in ("b0", "last"), f"the token was refused at {key}, with no restore"
            with client.subscribe("finding", now=True) as present:
                token = present.token()


write_and_read("first")
backups = [(node.stop(), node.back_up())[1] for node in nodes]
[node.start() for node in nodes]
for day in "a" if lab.CONTROL else "ab":
    for boot in range(5):
        a.stop()
        a.start()
        write_and_read(f"{day}{boot}")
    [node.stop() for node in nodes]
    [node.restore(backup) for node, backup in zip(nodes, backups)]
    [node.start() for node in nodes]
write_and_read("last")
lab.verdict(got.count("first") == 1, f"the token got {got}")
