"""librille and its examples, built against the installed files and run under the sanitizers."""

import contextlib
import os
import random
import subprocess
import time
from collections import Counter
from pathlib import Path

import pytest
from conftest import BINARY, LONG, REPOSITORY, Node, eventually

import rille

FLAGS = "-g -Wall -Wextra -pedantic -Werror -fsanitize=address,undefined -fno-sanitize-recover=all"
ROVERS = ["rover-c", "rover-cpp"]


def run(*command: str | Path, **environment: str) -> str:
    return subprocess.check_output(command, env=os.environ | environment, text=True, timeout=5 * LONG)


def compile_cpp(source: Path, prefix: Path, folder: Path, flags: str = FLAGS) -> None:
    library = run("pkg-config", "--cflags", "--libs", "rille", PKG_CONFIG_PATH=f"{prefix}/lib/pkgconfig")
    options = f"-std=c++17 -pthread {flags} {library} -Wl,-rpath,{prefix}/lib"
    run("c++", source, *options.split(), "-o", folder / source.stem)


@pytest.fixture(scope="module")
def built(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A folder with the rovers, built by CMake, and `calls`, built by pkg-config."""
    root = tmp_path_factory.mktemp("c")
    run(REPOSITORY / "scripts/install-library", root / "elsewhere", BINARY.parent)
    prefix = (root / "elsewhere").rename(root / "prefix")
    settings = [f"-DCMAKE_PREFIX_PATH={prefix}", "-DCMAKE_C_STANDARD=99", "-DCMAKE_C_EXTENSIONS=OFF"]
    run("cmake", "-S", REPOSITORY / "examples", "-B", root, *settings, CFLAGS=FLAGS, CXXFLAGS=FLAGS)
    run("cmake", "--build", root, "--parallel", "2")
    compile_cpp(REPOSITORY / "crates/c/tests/calls.cc", prefix, root)
    return root


@pytest.mark.parametrize("case", ["records", "tasks", "commands", "files", "wants"])
def test_calls_in_a_team(built: Path, team: list[Node], case: str) -> None:
    run(built / "calls", case, team[0].directory, team[1].directory)


@pytest.mark.parametrize("case", ["places", "expiry", "threads", "mistakes"])
def test_calls_of_a_lone_node(built: Path, alone: Node, case: str) -> None:
    run(built / "calls", case, alone.directory)


def test_reads_give_the_writes_that_have_missed_a_fault(built: Path, team: list[Node]) -> None:
    struck, aware, sleeper = team
    sleeper.kill()
    struck.kill()
    run(BINARY, "restored", struck.directory)
    struck.start()
    for key in "gone", "tile":
        struck.client.wait_replicated(struck.client.write("map.coarse", key, b"earlier"))
    struck.kill()
    aware.kill()
    sleeper.start()
    sleeper.client.delete("map.coarse", "gone")
    receipt = sleeper.client.write("map.coarse", "tile", b"later")
    aware.start()
    sleeper.client.wait_replicated(receipt)
    eventually(lambda: aware.client.get("map.coarse", "tile").conflict)
    assert isinstance(aware.client.get("map.coarse", "gone").conflict, rille.Deletion)
    run(built / "calls", "conflict", aware.directory)


def test_calls_on_small_stacks(built: Path, alone: Node, tmp_path: Path) -> None:
    # A sanitizer would enlarge them.
    compile_cpp(REPOSITORY / "crates/c/tests/small_stack.cc", built / "prefix", tmp_path, "-Wall -Werror")
    for kib in [16, 32, 64, 128, 200, 224, 256]:
        run(tmp_path / "small_stack", alone.directory, str(kib))


def test_calls_across_restarts_and_a_restore(built: Path, alone: Node) -> None:
    command: list[str | Path] = [built / "calls", "restarts", alone.directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as calls:
        assert calls.stdout
        backup = contextlib.ExitStack()
        actions = {
            "restart": alone.restart,
            "back up": lambda: backup.enter_context(alone.rolled_back_afterwards()),
            "restore": backup.close,
            "kill": alone.kill,
        }
        for action in calls.stdout:
            actions[action.strip()]()
            print(file=calls.stdin, flush=True)
    assert calls.returncode == 0


@pytest.mark.parametrize("order", [ROVERS, ROVERS[::-1]])
def test_rovers_share_the_sites_and_hear_each_other(built: Path, team: list[Node], order: list[str]) -> None:
    command: list[str | Path] = [built / order[0], team[2].directory, "8"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as stayer:
        early = run(built / order[1], team[1].directory, "2")
        late, _ = stayer.communicate(timeout=LONG)
    assert stayer.returncode == 0
    assert (early + late).count("completed site-") == 4
    assert "findings: 4" in early and "findings: 4" in late
    assert "warning from rover-1" in late
    assert "rover-1 was last seen at" in late and "rover-2 is at" in late


@pytest.mark.parametrize("rover", ROVERS)
def test_a_rover_counts_each_finding_once_while_it_and_its_node_are_killed(
    built: Path, team: list[Node], rover: str
) -> None:
    node, chance = team[1], random.Random(rover)
    for is_last in [False] * 4 + [True]:
        with subprocess.Popen(
            [built / rover, node.directory, "3"], stdout=subprocess.PIPE, text=True
        ) as process:
            for _ in range(3):
                time.sleep(chance.uniform(0.05, 0.8))
                node.restart()
            if not is_last:
                process.kill()
            said, _ = process.communicate(timeout=LONG)
        assert process.returncode in (0, -9)
    assert process.returncode == 0 and "findings: 4" in said
    findings = node.client.subscribe("finding", follow=False)
    sites = Counter(event.key for event in findings if isinstance(event, rille.Record))
    assert sites == {f"site-{number}": 1 for number in range(4)}


def test_the_program_of_the_guide(built: Path, team: list[Node], tmp_path: Path) -> None:
    page = (REPOSITORY / "docs/guide/c.md").read_text()
    program = page.split("```cpp\n")[1].split("```")[0].replace("team/rover-1", str(team[1].directory))
    (tmp_path / "guide.cc").write_text(program)
    compile_cpp(tmp_path / "guide.cc", built / "prefix", tmp_path)
    assert run(tmp_path / "guide") == "site-7: basalt, 12 m wide\n"
