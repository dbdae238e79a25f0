"""Of two time-sensitive writes whose writers had not heard each other, the later wins, whatever a client says of another key.

The nodes are apart. A client on a has a floor for one key that is a day ahead, and writes that key. a restarts. Another client writes
"go" to a second key, and two seconds later b writes "stop".
Expected: "stop" wins. `--control` has no such floor.
"""

import time

from rille import rille_pb2 as proto

import values_lab as lab

ORDER = '[[type]]\nname = "order"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "100s"\n'
team = lab.Team("ab", lab.TYPES + ORDER)
a, b = team.start()
team.groups()
mistaken = a.client()
if not lab.CONTROL:
    tomorrow = (1 << 52) + (int(time.time() + 86_400) * 1000 << 10)
    floor = proto.Floor(kind="order", key="other", origin="b", version=tomorrow)
    mistaken.restore_floors(b"RF1" + proto.Floors(floors=[floor]).SerializeToString())
mistaken.write("order", "other", b"x")
a.kill()
a.start()
# Any restart can put the clock 4 s ahead.
time.sleep(5)
a.client().write("order", "drive", b"go")
time.sleep(2)
b.client().write("order", "drive", b"stop")
team.join()
reader = b.client()
lab.need(lambda: len(reader.get_each_origin("order", "drive").records) == 2, 30, "the nodes did not meet")
winner = b.value("order", "drive")
lab.verdict(winner == b"stop", f"{winner} wins")
