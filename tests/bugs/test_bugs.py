"""Plays bugs on real processes. Those in `fixed/` must be gone, and those in `open/` are expected to fail.
Those in `assumed/` go beyond what is promised, and must show what the manual says happens then.

A script exits with 0 if its promise holds, with 1 if it shows the bug, and with 2 if its set-up failed. Its first lines
say what it does, and `--control` leaves the trigger out. To play one by hand:

    RILLE=target/debug/rille RILLE_ROS2=target/debug/rille-ros2 PYTHONPATH=tests/bugs/labs python SCRIPT
"""

import contextlib
import os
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
# Further ways to play a script, which must hold.
VARIANTS = [
    "bad-block-loses-neighbours --once",
    "bridge-best-effort-misses-current-value --latched",
    "bridge-ends-on-older-latch-after-outage --freeze",
    "bridge-ends-on-older-latch-after-outage --restart",
    "bridge-erases-latch-after-catching-up --wipe",
    "bridge-half-finds-woken-program --subscribers",
    "bridge-ignores-discovery-server --kilted",
    "bridge-large-message-takes-seconds --kilted",
    "bridge-large-messages-miss-best-effort --kilted",
    "bridge-late-subscriber-stops-backlog --early",
    "bridge-leaves-cursor-lost --afterwards",
    "bridge-lets-busy-publisher-crowd-out-others --kilted",
    "bridge-lets-busy-publisher-crowd-out-others --slow-disk",
    "bridge-lets-busy-publisher-crowd-out-others --slow-disk --ros",
    "bridge-long-pause-loses-warnings --shorter",
    "bridge-loses-latches-behind-histories --deep",
    "bridge-loses-one-shot-messages --kilted --linger",
    "bridge-misses-subscribers-leaving --arriving",
    "bridge-mute-after-address-change --kilted",
    "bridge-pause-loses-messages --long",
    "bridge-pause-loses-messages --long --udp",
    "bridge-publisher-exit-loses-waiting --latest",
    "bridge-publishers-have-no-node --kilted",
    "bridge-rejoin-loses-warnings --restart",
    "bridge-rejoin-repeats-to-healthy-subscriber --latched",
    "bridge-repaired-older-message-wins --latched",
    "bridge-repeats-history-after-new-disk --restart",
    "bridge-restart-beside-other-subscriber-loses --echo",
    "bridge-restart-loses-to-slow-subscriber --bulk",
    "bridge-restart-loses-to-slow-subscriber --gone",
    "bridge-restart-loses-to-slow-subscriber --one-way",
    "bridge-restart-repeats-warnings --freeze",
    "bridge-restart-revives-deleted-value --move",
    "bridge-retyped-latch-never-sent --new-team",
    "bridge-keeps-superseded-beside-viewer --left",
    "bridge-says-nothing-of-unheard-publisher --kilted",
    "bridge-stale-after-own-pause --long",
    "bridge-volatile-misses-second-publisher --busy",
    "bridge-waits-for-subscriber-of-other-type --best-effort",
    "chmod-hides-moved-back-directory --chown",
    "clean-stop-excuses-moved-back-directory --export",
    "export-locks-sibling-logs --moved",
    "export-locks-sibling-logs --read-only",
    "export-mcap-out-of-order --clock",
    "file-removed-after-wipe-returns --kept",
    "known-10-double-grant-to-clone --board",
    "known-10-double-grant-to-clone --volume",
    "known-10-double-grant-to-copies --disks",
    "misplaced-newcomer-takes-anothers-task --checksum",
    "misplaced-newcomer-takes-anothers-task --early",
    "newer-file-loses-its-name --cancel",
    "own-commands-hide-moved-back-directory --init",
    "own-commands-hide-moved-back-directory --socket",
    "refused-start-passes-for-restore --team",
    "repeated-addition-trusts-lost-disks --two",
    "restart-after-restamping-expires-records --clock",
    "retire-guard-blind-after-start --slow",
    "retire-guard-counts-wait-as-listening --freeze",
    "rsync-whole-directory-unnoticed --delete",
    "sleeper-ignores-fresh-newcomer --edited",
    "wiped-founders-grant-again --two",
    "write-during-restart-misses-far-node --more",
]
# Further ways to play a fixed script, which still show a bug.
OPEN_VARIANTS: list[str] = []

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the scripts need root for namespaces of their own")


class BugShown(Exception):
    """Only this counts as the expected failure. A crash or a failed set-up does not."""


def names(folder: str) -> list[str]:
    return sorted(path.stem for path in (HERE / folder).glob("*.py"))


def play(case: str, scratch: Path) -> None:
    if "full-btrfs-keeps" in case and "btrfs" not in Path("/proc/filesystems").read_text():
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


@pytest.mark.parametrize("case", names("fixed") + VARIANTS)
def test_fixed(case: str, tmp_path: Path) -> None:
    play(case, tmp_path)


@pytest.mark.xfail(raises=BugShown, reason="see the known issues")
@pytest.mark.parametrize("case", names("open") + OPEN_VARIANTS)
def test_open(case: str, tmp_path: Path) -> None:
    play(case, tmp_path)


@pytest.mark.parametrize("case", names("assumed"))
def test_assumed(case: str, tmp_path: Path) -> None:
    with pytest.raises(BugShown):
        play(case, tmp_path)


def test_the_known_issues_list_each_open_bug() -> None:
    page = (HERE.parents[1] / "docs/known-issues.md").read_text()
    assert [name for name in names("open") + OPEN_VARIANTS if f"`{name}`" not in page] == []
