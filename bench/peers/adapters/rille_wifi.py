"""adapters/rille.py with a choice of transport and MTU. It also logs `rille status` every 20 s."""

import json
import subprocess
import time

from adapters import rille as plain
from hosts import INTERFACE
from node import Node
from scenario import Table


def team_file(node: Node) -> str:
    tables: list[tuple[str, Table]] = [
        ("[radio]", {"rate_bps": node.radio["rate_bps"], "mtu": node.config["mtu"] or node.radio["mtu"]}),
        ("[transport]", {"kind": node.config["transport"], "interface": INTERFACE}),
        *(
            ("[[node]]", {"name": name, "address": at})
            for name, at in zip(node.names, node.addresses, strict=True)
        ),
        *(("[[type]]", kind) for kind in node.types.values()),
    ]
    return "\n".join(
        "\n".join([heading, *(f"{key} = {json.dumps(value)}" for key, value in table.items())])
        for heading, table in tables
    )


class Adapter(plain.Adapter):
    def __init__(self, node: Node) -> None:
        plain.team_file = team_file
        super().__init__(node)
        node.thread(self.log_status)

    def log_status(self) -> None:
        directory = self.node.folder.parent / "team" / self.node.names[self.node.index]
        while True:
            time.sleep(20)
            with open(self.node.folder / "status", "a") as log:
                subprocess.run(
                    [plain.PROGRAM, "status", "--json", "--node", directory], stdout=log, check=False
                )
