"""A host for each node: a private network namespace whose only way out is a TAP device."""

import contextlib
import ctypes
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from scenario import Scenario, address

INTERFACE = "radio0"
BROADCAST = "10.200.0.255"
CLONE_NEWNET, TUNSETIFF, TAP_NO_PI = 0x40000000, 0x400454CA, 0x1002
libc = ctypes.CDLL(None, use_errno=True)


def checked(status: int) -> None:
    if status:
        raise OSError(ctypes.get_errno(), "cannot change the network namespace (the rig needs root)")


def mac(node: int) -> str:
    return f"02:00:00:00:00:{node:02x}"


@contextlib.contextmanager
def new_host(scenario: Scenario, node: int) -> Iterator[int]:
    """Runs the block in a new nameless namespace, which ends with its last user. Yields its TAP."""
    home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    checked(libc.unshare(CLONE_NEWNET))
    try:
        for scope in ("all", "default"):
            Path(f"/proc/sys/net/ipv6/conf/{scope}/disable_ipv6").write_text("1")
        tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", INTERFACE.encode(), TAP_NO_PI))
        script = [
            "link set lo up",
            f"link set {INTERFACE} address {mac(node)} mtu {scenario.radio['mtu']} txqueuelen 10000 up",
            f"addr add {address(node)}/24 broadcast {BROADCAST} dev {INTERFACE}",
            f"route add 224.0.0.0/4 dev {INTERFACE}",
            f"route add 255.255.255.255/32 dev {INTERFACE}",
        ]
        script += [
            f"neigh add {address(peer)} lladdr {mac(peer)} dev {INTERFACE} nud permanent"
            for peer in scenario.nodes
            if peer != node
        ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(script), text=True, check=True)
        yield tap
    finally:
        checked(libc.setns(home, CLONE_NEWNET))
        os.close(home)
