#!/usr/bin/env python3
"""A bridge that cannot hear a program through /dev/shm turns to UDP by itself (ros2.md).

The bridge has a /dev/shm of its own. The robot keeps DDS off its radio with ROS_AUTOMATIC_DISCOVERY_RANGE=LOCALHOST, for which ROS sets
the transports itself. Expected: messages pass both ways, and no DDS reaches the radio.
--advised: the bridge has FASTDDS_BUILTIN_TRANSPORTS=UDPv4, as its log advises, and needs no turn.
--peer: ROS_STATIC_PEERS names a host on the radio, to which the bridge must announce itself.
--mixed: the range is the default, but another program uses only UDP. The turn must cost that one no message. --control: neither.
--own-transports, --own-file, --own-profile: the bridge has the robot's FASTDDS_BUILTIN_TRANSPORTS, FASTDDS_ENVIRONMENT_FILE or profile.
The profile keeps it from UDP, and so do those transports with --wide, which has the default range.
"""
# Variants: --advised, --peer, --mixed, --kilted, --own-transports, --own-file
# Open variants: --own-profile, --own-transports --wide

import os
import re
import subprocess
import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import SOURCED, need, spans, until, verdict

ADVISED, PEER, MIXED = (it in sys.argv and not CONTROL for it in ("--advised", "--peer", "--mixed"))
WIDE = "--wide" in sys.argv and not CONTROL
IS_LOCAL = not CONTROL and not MIXED and not WIDE
RADIO = """ip link add radio type veth peer name air && ip link set air up && ip link set radio up
ip address add 10.9.0.1/24 dev radio && ip route add default dev radio
nft 'table ip lab { chain out { type filter hook output priority 0; oifname radio ip protocol udp counter; }; }'"""
if IS_LOCAL:
    SOURCED += ["env", "ROS_AUTOMATIC_DISCOVERY_RANGE=LOCALHOST"]
lander, rover = robots(2, [{"name": it, "type": "finding"} for it in ("/notes", "/counts")])
subprocess.run(["sh", "-ec", RADIO], check=True)
apart = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"]
env = {"FASTDDS_BUILTIN_TRANSPORTS": "UDPv4"} if ADVISED else {"ROS_STATIC_PEERS": "10.9.0.2"} if PEER else {}
for option, variable, text in [
    ("--own-file", "FASTDDS_ENVIRONMENT_FILE", "{}"),
    (
        "--own-profile",
        "FASTRTPS_DEFAULT_PROFILES_FILE",
        '<profiles><participant profile_name="own"><rtps/></participant></profiles>',
    ),
]:
    if option in sys.argv and not CONTROL:
        (own := rover.file.with_name("settings")).write_text(text)
        env[variable] = str(own)
if "--own-transports" in sys.argv and not CONTROL:
    env["FASTDDS_BUILTIN_TRANSPORTS"] = "LARGE_DATA"
rover.start_bridge(prefix=apart + SOURCED, env=env)
if WIDE:
    os.environ.update(env)
program = rover.program()
notes, heard = program.publisher("/notes"), program.subscriber("/n0/notes")
lander.put("finding", "/notes", "theirs")
counts = rover.program(udp=True).publisher("/counts") if MIXED else None
stored = lambda topic: rover.stored("finding", topic)
if counts:
    need(lambda: counts.write("hello") or time.sleep(0.5) or stored("/counts"), "the other program is heard")
sent = []


def passes() -> bool:
    notes.write("note")
    for _ in range(20):
        if counts:
            sent.append(len(sent))
            counts.write(sent[-1])
        time.sleep(0.05)
    return "note" in stored("/notes") and heard.texts == ["theirs"]


holds = until(passes, 70)
passes()
counted = lambda: [int(it) for it in stored("/counts") if it != "hello"]
until(lambda: time.sleep(0.5) or counted() == sent, 10)
on_radio = int(
    re.findall(r"packets (\d+)", subprocess.check_output(["nft", "list", "ruleset"], text=True))[0]
)
verdict(
    holds
    and rover.bridge.poll() is None
    and counted() == sent
    and (not IS_LOCAL or bool(on_radio) == PEER)
    and ("over UDP" in rover.warnings()) != ADVISED,
    f"the node has {stored('/notes').count('note')} notes and the counts {spans(counted())} of {len(sent)}, the program got "
    f"{heard.texts}, and the radio {on_radio} packets; log: {rover.warnings()!r}",
)
