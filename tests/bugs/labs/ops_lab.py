"""Real nodes on loopback that can change their release."""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import lab
from lab import CONTROL, FOLDER, RILLE, program, started, until, verdict  # noqa: F401


def attempt(*words: object, **options) -> subprocess.CompletedProcess:
    return subprocess.run(list(map(str, words)), capture_output=True, **options)


def run(*words: object, **options) -> str:
    """Runs a command of the set-up, which has to work."""
    done = attempt(*words, **options)
    assert done.returncode == 0, f"{words}: {done.stderr.decode()}"
    return done.stdout.decode()


class Node:
    def __init__(self, directory: Path, binary: str = RILLE) -> None:
        self.dir, self.name, self.binary, self.process = directory, directory.name, binary, None
        # Made now and elsewhere, since a new file above a node's directory takes part in noticing restores.
        (FOLDER / "logs").mkdir(exist_ok=True)
        self.log = Path(tempfile.mkstemp(dir=FOLDER / "logs")[1])

    def spawn(self, *options: object, prefix: tuple = ()) -> "Node":
        words = [*prefix, self.binary, "node", self.dir, *options]
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(list(map(str, words)), stderr=log)
        started.append(self.process)
        return self

    def start(self, binary: str | None = None, *options: object, prefix: tuple = ()) -> "Node":
        self.binary = binary or self.binary
        self.spawn(*options, prefix=prefix)
        until(lambda: not self.runs() or self.call("status").returncode == 0, 30, 0.05)
        assert self.runs(), f"{self.name} did not start: {self.log.read_text()[-600:]}"
        return self

    def runs(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def stop(self) -> "Node":
        self.process.terminate()
        self.process.wait(30)
        return self

    def kill(self) -> "Node":
        self.process.kill()
        self.process.wait()
        return self

    def call(self, *words: object, data: bytes | None = None) -> subprocess.CompletedProcess:
        return attempt(self.binary, *words, "-n", self.dir, input=data, timeout=200)

    def lines(self, *words: object) -> list[dict]:
        return [json.loads(line) for line in self.call(*words, "--json").stdout.splitlines()]

    def json(self, *words: object) -> dict:
        return (self.lines(*words) or [{}])[-1]

    def put(self, kind: str, key: str, value: str | bytes, *options: object) -> dict:
        done = self.call(
            "put", kind, key, "--json", *options, data=value.encode() if isinstance(value, str) else value
        )
        assert done.returncode == 0, f"put on {self.name}: {done.stderr.decode()} {done.stdout.decode()}"
        return json.loads(done.stdout.splitlines()[-1])

    def get(self, kind: str, key: str, *options: object) -> str | None:
        """A key's text, None if it has no value, or "(refused)"."""
        done = self.call("get", kind, key, "--json", *options)
        return (
            json.loads(done.stdout).get("text")
            if done.returncode == 0
            else None
            if done.returncode == 3
            else "(refused)"
        )

    def problems(self) -> list[str]:
        return self.json("status").get("problems", [])


def team(size: int, *options: object, binary: str = RILLE, edit=None) -> list[Node]:
    """A unicast team with the types of `rille init`. `edit` changes the text of its team file. Its nodes are not started."""
    (FOLDER / "logs").mkdir(exist_ok=True)
    base, names = Path(tempfile.mkdtemp(dir=FOLDER)), [f"n{i}" for i in range(size)]
    addresses = lab._free_addresses(size)
    options += () if "--rate-bps" in options else ("--rate-bps", 1_000_000)
    run(binary, "init", base / "draft", "--nodes", ",".join(names), "--addresses", addresses, *options)
    text = lab.with_tile_histories((base / "draft/team.toml").read_text())
    shutil.rmtree(base / "draft")
    (base / "draft.toml").write_text(edit(text) if edit else text)
    run(binary, "init", base / "team", "--from", base / "draft.toml")
    return [Node(base / "team" / name, binary) for name in names]


def meet(*nodes: Node, seconds: float = 30) -> None:
    """Waits until all their links are up."""

    def are_up(node: Node) -> bool:
        up = {
            peer["node"] for peer in node.json("status").get("peers", []) if str(peer["link"]).lower() == "up"
        }
        return up >= {other.name for other in nodes} - {node.name}

    assert until(lambda: all(map(are_up, nodes)), seconds), "the nodes did not meet"
