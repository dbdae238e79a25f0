"""The ROS 2 bridge against Cyclone DDS and Fast DDS, in a network namespace that has only loopback."""

import subprocess
import sys
from pathlib import Path

import pytest
from conftest import LONG

HERE = Path(__file__).parent


def play(directory: Path, *fast_dds_peer: Path) -> None:
    # The PID namespace ends every node and bridge along with the script.
    isolated = ["unshare", "--net", "--mount", "--pid", "--kill-child"]
    probe = subprocess.run([*isolated, "true"], capture_output=True, text=True, check=False)
    if probe.returncode != 0:
        pytest.skip(f"needs root for a network namespace ({probe.stderr.strip()})")
    script = [sys.executable, HERE / "ros_robots.py", directory / "team", *fast_dds_peer]
    subprocess.run([*isolated, *map(str, script)], check=True, timeout=5 * LONG)


def test_with_cyclone_dds(tmp_path: Path) -> None:
    play(tmp_path)


def test_with_fast_dds(tmp_path: Path) -> None:
    if not Path("/usr/include/fastrtps").exists():
        pytest.skip("needs Fast DDS 2, as in the package libfastrtps-dev")
    peer = tmp_path / "peer"
    subprocess.run(["g++", HERE / "fast_dds_peer.cc", "-o", peer, "-lfastrtps", "-lfastcdr"], check=True)
    play(tmp_path, peer)
