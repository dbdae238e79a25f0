"""The ROS 2 bridge against Cyclone DDS, in a network namespace that has only loopback."""

import subprocess
import sys
from pathlib import Path

import pytest
from conftest import LONG


def test_topics_reach_teammates_under_their_namespaces(tmp_path: Path) -> None:
    # The PID namespace ends every node and bridge along with the script.
    isolated = ["unshare", "--net", "--pid", "--kill-child"]
    probe = subprocess.run([*isolated, "true"], capture_output=True, text=True, check=False)
    if probe.returncode != 0:
        pytest.skip(f"needs root for a network namespace ({probe.stderr.strip()})")
    script = Path(__file__).with_name("ros_robots.py")
    subprocess.run([*isolated, sys.executable, script, tmp_path], check=True, timeout=5 * LONG)
