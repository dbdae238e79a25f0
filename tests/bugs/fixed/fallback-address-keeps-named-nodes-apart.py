"""Host names work, one listed address is enough, and for a fallback address that all robots share it is enough to name the interface (guide/radios.md).

Two robots have the maker's 10.0.0.100 first on `wlan0`, and then an address of their own. The team uses unicast by host names, and names `wlan0`.
Frames leave from the fallback address, which the other host drops as its own. The nodes never meet.

--unlisted: `--addresses 10.0.0.1,`, with the same end.
--control: `--addresses 10.0.0.1,10.0.0.2`.
"""
# Variants: --unlisted

import sys

import lab

lab.own_namespaces("net", "mount")
from tamper_lab import CONTROL, FOLDER, Air, default_team, run, verdict, wait  # noqa: E402

air = Air("a", "b")
air.add("wlan0")
(FOLDER / "hosts").write_text("127.0.0.1 localhost\n10.0.0.1 a.test\n10.0.0.2 b.test\n")
run(f"mount --bind {FOLDER}/hosts /etc/hosts")
addresses = "10.0.0.1,10.0.0.2" if CONTROL else "10.0.0.1," if "--unlisted" in sys.argv else "a.test,b.test"
named = lambda text: text.replace('kind = "unicast"\n', 'kind = "unicast"\ninterface = "wlan0"\n')
a, b = default_team(air, "--addresses", addresses, edit=named)
for host, node in enumerate([a, b], 1):
    node.ip("address flush dev wlan0")
    node.ip("address add 10.0.0.100/24 dev wlan0"), node.ip(f"address add 10.0.0.{host}/24 dev wlan0")
findings = a.start().watch("finding")
b.start().write("finding")
took = wait(lambda: findings, 40)
verdict(
    bool(took),
    f"a finding arrives after {took:.1f} s"
    if took
    else f"the nodes have not met after 40 s: {a.client.status().problems[0]}",
)
