"""Plays bugs on real processes. Those in `fixed/` must be gone, and those in `open/` are expected to fail.
Those in `assumed/` go beyond what is promised, and demand what must hold even then.
Those in `heavy/` are open too, but need a quiet host or much of one, so they are played only by hand.

A script exits with 0 if its promise holds, with 1 if it shows the bug, and with 2 if its set-up failed. Its first lines
say what it does, and `--control` leaves the trigger out. To play one by hand:

    RILLE=target/debug/rille RILLE_ROS2=target/debug/rille-ros2 PYTHONPATH=tests/bugs/labs python SCRIPT

A script's line `# Variants: --one, --other --two` names further ways to play it. In `fixed/`, `# Open variants:` names
those that still show a bug. Scripts of upgrades need the releases $RILLE_05 to $RILLE_08, which `scripts/test` builds.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
BINARY = Path(os.environ.get("RILLE_BINARY", HERE.parents[1] / "target/debug/rille"))
# Seconds after which a script has hung.
LONG = 360
# Or another script could take the port of a node that is down. And a killed process leaves faketime's
# semaphore in /dev/shm, which stops the next one with its process id.
SET_UP = 'ip link set lo up && mount -t tmpfs shm /dev/shm && exec "$@" || exit 2'
OWN_NAMESPACES = ["unshare", "--net", "--mount", "sh", "-c", SET_UP, "sh"]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the scripts need root for namespaces of their own")


class BugShown(Exception):
    """Only this counts as the expected failure. A crash or a failed set-up does not."""


def names(folder: str) -> list[str]:
    return sorted(path.stem for path in (HERE / folder).glob("*.py"))


def variants(folder: str, label: str = "Variants") -> list[str]:
    return [
        f"{name} {options}"
        for name in names(folder)
        for line in re.findall(rf"^# {label}: (.+)", (HERE / folder / f"{name}.py").read_text(), re.MULTILINE)
        for options in line.split(", ")
    ]


def play(case: str, scratch: Path) -> None:
    if "btrfs" in case and "btrfs" not in Path("/proc/filesystems").read_text():
        pytest.skip("the kernel has no Btrfs")
    name, *options = case.split()
    environment = os.environ | {
        "RILLE": str(BINARY),
        "RILLE_ROS2": str(BINARY.with_name("rille-ros2")),
        "PYTHONPATH": os.pathsep.join(filter(None, [str(HERE / "labs"), os.environ.get("PYTHONPATH")])),
        "XDG_STATE_HOME": str(scratch),
    }
    log = scratch / "output"
    with log.open("w") as output:
        script = subprocess.Popen(
            [*OWN_NAMESPACES, sys.executable, next(HERE.glob(f"*/{name}.py")), *options],
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            script.wait(LONG)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(script.pid, signal.SIGKILL)
    status, said = script.wait(), log.read_text(errors="replace")
    if status == 1 and "Traceback (most recent call last)" not in said:
        raise BugShown(said)
    assert status == 0, said


@pytest.mark.parametrize("case", names("fixed") + variants("fixed"))
def test_fixed(case: str, tmp_path: Path) -> None:
    play(case, tmp_path)


@pytest.mark.xfail(raises=BugShown, reason="see the known issues")
@pytest.mark.parametrize("case", names("open") + variants("open") + variants("fixed", "Open variants"))
def test_open(case: str, tmp_path: Path) -> None:
    play(case, tmp_path)


@pytest.mark.parametrize("case", names("assumed") + variants("assumed"))
def test_assumed(case: str, tmp_path: Path) -> None:
    play(case, tmp_path)
