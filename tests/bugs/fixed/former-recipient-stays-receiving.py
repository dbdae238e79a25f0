"""A file that is `receiving` is on its way.

The type's `to` is changed in the middle of a transfer. The file is delivered to the recipient that is left. The other goes on
listing it as `receiving`, and keeps the room for all of it.
--control: the edit keeps both recipients.
"""

import json
import os

from files_lab import CONTROL, Team, made, need, until, verdict

team = Team("rover", "lander", "mule")
rover, lander, mule = team.start()
assert rover.call("send", "file", made("scan", os.urandom(900_000))).returncode == 0
need(lambda: any(file["bytes"] > 200_000 for file in mule.transfers()), 20, "nothing arrived")
to = json.dumps(["lander", "mule"] if CONTROL else ["lander"])
team.edit(lambda text: text.replace("files = true", f"files = true\nto = {to}"))
for node in team.nodes:
    node.stop()
    node.start()
need(lambda: rover.transfers()[0]["state"] == "delivered", 40, "it was not delivered")
holds = until(lambda: all(file["state"] != "receiving" for file in mule.transfers()), 45)
verdict(holds, f"the mule lists {[(file['state'], file['bytes']) for file in mule.transfers()]}")
