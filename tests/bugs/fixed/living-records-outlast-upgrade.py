"""The living records that 0.6.0 has saved reach a teammate after an upgrade, once and in order (P3).

n1 reads n0's first records, keeps its token, and stops. n0 writes more in each of 40 boots, of which every other is killed. Both are upgraded.
Expected: the token gets all the others without a gap, and n1 reads the last value.
"""

import rille

from ops_lab import RILLE, meet, program, team, until, verdict

TYPE = '\n[[type]]\nname = "{}"\npolicy = "{}"\nurgency = "time-sensitive"\nexpiry = "1h"\n'
TYPES = TYPE.format("alert", "all") + TYPE.format("state", "latest")
rover, lander = team(2, binary=program("RILLE_06"), edit=lambda text: text + TYPES)
meet(rover.start(), lander.start())
rover.put("alert", "read", "x", "--replicated")
with rille.Client(lander.dir) as client, client.subscribe("alert") as alerts:
    alerts.next(30)
    token = alerts.token()
lander.stop()

owed = [str(boot) for boot in range(40)]
for boot, key in enumerate(owed):
    (rover.kill if boot % 2 else rover.stop)()
    rover.start().put("alert", key, "x")
    rover.put("state", "boot", key)
meet(rover.stop().start(RILLE), lander.start(RILLE))
rover.put("alert", "last", "x")

client, got = rille.Client(lander.dir), []
alerts = client.subscribe("alert", token=token)
while "last" not in got:
    got.append(getattr(alerts.next(60), "key", "(gap)"))
state = until(lambda: client.get("state", "boot").record, 30)
verdict(got == [*owed, "last"] and state and state.payload == b"39", f"n1 got {got}, and reads {state}")
