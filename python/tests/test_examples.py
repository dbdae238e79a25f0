"""The programs under examples/."""

import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, LONG, REPOSITORY, Node

import rille

EXAMPLES = REPOSITORY / "examples"


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=5 * LONG).stdout


def test_python_rovers_share_the_sites_and_count_each_finding_once(team: list[Node]) -> None:
    def rover(node: Node, linger: str) -> str:
        return run(sys.executable, EXAMPLES / "rover.py", node.directory, "--linger", linger)

    with ThreadPoolExecutor() as pool:
        early, late = pool.map(rover, team[1:], ["1", "6"])
    assert (early + late).count("completed site-") == 4
    assert "findings: 4" in early and "findings: 4" in late
    assert "warning from rover-1" in late
    assert "rover-1 was last seen at" in late and "rover-2 is at" in late

    team[1].restart()
    again = rover(team[1], "0")
    assert "findings: 4" in again and "completed site-" not in again


def test_rust_rover_counts_its_finding_once_and_python_reads_its_token(team: list[Node]) -> None:
    first, second = (run(BINARY.parent / "examples/rover", team[1].directory) for _ in range(2))
    assert "completing skylight: Done" in first and "findings: 1" in first
    assert "AlreadyCompleted" in second and "findings: 1" in second

    token = (team[1].directory / "rover.count").read_bytes()[8:]
    receipt = team[1].client.write("finding", "later", b"x")
    (event,) = team[1].client.subscribe("finding", token=token, follow=False)
    assert isinstance(event, rille.Record) and event.id == receipt.id


@pytest.mark.parametrize(("site", "count"), [("site-0", 4), ("skylight", 1)])
def test_a_rover_that_was_killed_after_saving_a_finding_counts_it_once(
    team: list[Node], site: str, count: int
) -> None:
    node = team[1]
    assert node.client.claim(site, timeout=LONG)
    node.client.write("finding", site, b"basalt")
    rover = (
        [BINARY.parent / "examples/rover"] if count == 1 else [Path(sys.executable), EXAMPLES / "rover.py"]
    )
    assert f"findings: {count}" in run(*rover, node.directory)


@pytest.mark.skipif(not shutil.which("grpc_cpp_plugin"), reason="needs the packages in examples/cpp/Makefile")
def test_cpp_client(team: list[Node]) -> None:
    run("make", "-j3", "-C", EXAMPLES / "cpp")
    output = run(EXAMPLES / "cpp/build/client", team[0].directory)
    assert output == "replicated\nfinding from lander: 3 bytes\n"


def test_six_rovers_survey_each_segment_of_the_tube_once(tmp_path: Path) -> None:
    picture = tmp_path / "survey.svg"
    command = [sys.executable, "-B", EXAMPLES / "survey/survey.py", "--rille", BINARY, "--picture", picture]
    done = subprocess.run(
        [*map(str, command)], check=True, stdout=subprocess.PIPE, text=True, timeout=15 * LONG
    )
    assert "67 of 67 segments" in done.stdout and "0 of them twice" in picture.read_text()
