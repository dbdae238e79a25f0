"""`rille export`, read back with the `mcap` package and with `json`."""

import base64
import json
import random
import subprocess
import time
from pathlib import Path
from typing import Any

from conftest import BINARY, LONG, Node
from mcap.reader import make_reader

import rille

NOISE = random.Random(1).randbytes(3000)


def export(node: Node, *options: str | Path) -> subprocess.CompletedProcess[str]:
    command = [BINARY, "export", node.directory, *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=LONG, check=False)


def lines(node: Node, *options: str, status: int = 0) -> list[dict[str, Any]]:
    done = export(node, *options)
    assert done.returncode == status, done.stderr
    return [json.loads(line) for line in done.stdout.splitlines()]


def payload(line: dict[str, Any]) -> bytes:
    return str(line["text"]).encode() if "text" in line else base64.b64decode(line["base64"])


def files(node: Node) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in (node.directory / "log").iterdir()}


def test_both_formats_hold_every_kind_of_record_across_boots(team: list[Node], tmp_path: Path) -> None:
    lander, rover, _ = team
    started = time.time()
    written = [
        (lander, "finding", 'cratère "4"', b"basalte, 12 m\n"),
        (lander, "pose", "lander", b"\x00\x01"),
        (rover, "finding", "far", NOISE),
        (lander, "image", "3/4", bytes(100_000)),
        (lander, "map.coarse", "3/4", b"coarse"),
        (lander, "diagnostics", "", b""),
        (lander, "finding", "after a restart", b"x"),
    ]
    for node, kind, key, content in written:
        if key == "after a restart":
            assert lander.client.claim("site-7")
            lander.restart()
        node.client.write(kind, key, content)
        if node is rover:
            with lander.client.subscribe("finding") as findings:
                far = next(each for each in findings if isinstance(each, rille.Record) and each.key == key)
        time.sleep(0.005)
    lander.kill()
    (lander.directory / "team.key").unlink()
    before = files(lander)

    exported = lines(lander)
    seen = [(line["origin"], line["type"], line["key"], payload(line)) for line in exported]
    assert seen == [(node.directory.name, *record) for node, *record in written]
    assert (int(exported[2]["boot"], 16), exported[2]["seq"]) == (far.id.boot, far.id.seq)
    assert all(started - 1 < line["saved_ms"] / 1000 < time.time() + 1 for line in exported)
    assert lines(lander, "--type", "pose", "--type", "map.coarse") == [exported[1], exported[4]]

    assert export(lander, "-o", tmp_path / "shift.MCAP").returncode == 0
    with (tmp_path / "shift.MCAP").open("rb") as file:
        reader = make_reader(file, validate_crcs=True)
        messages = list(reader.iter_messages())
        assert [json.loads(message.data) for _, _, message in messages] == exported
        for (schema, channel, message), line in zip(messages, exported, strict=True):
            assert channel.topic == f"/{line['origin']}/{line['type']}"
            assert message.publish_time == message.log_time == line["saved_ms"] * 1_000_000
            assert schema and line.keys() <= json.loads(schema.data)["properties"].keys()
        assert len(list(reader.iter_messages(topics=["/lander/finding"]))) == 2
        assert next(reader.iter_metadata()).metadata["node"] == "lander"
    assert files(lander) == before


def test_damage_costs_only_the_records_that_it_hits(alone: Node) -> None:
    # Enough to seal a segment, so that the damage is found by a read.
    tiles = [random.Random(index).randbytes(50_000) for index in range(200)]
    for index, tile in enumerate(tiles):
        alone.client.write("image", str(index), tile)
    alone.kill()
    segment = min((alone.directory / "log").glob("*.log"))
    content = bytearray(segment.read_bytes())
    content[content.index(tiles[50][20_000:20_008])] ^= 1
    segment.write_bytes(content)

    exported = lines(alone, status=3)
    assert exported[50].get("gap")
    assert [payload(line) for line in exported if "gap" not in line] == tiles[:50] + tiles[51:]


def test_mistakes_are_named(alone: Node) -> None:
    assert lines(alone) == []
    alone.kill()
    assert lines(alone) == []
    assert 'unknown type "poses"' in export(alone, "--type", "poses").stderr
    assert "inside the log" in export(alone, "-o", alone.directory / "log/checkpoint-a").stderr
    assert "needs that file" in export(alone, "-o", alone.directory / "team.key").stderr


def test_no_file_of_a_node_is_overwritten(stopped: list[Node], tmp_path: Path) -> None:
    node, other, _ = stopped
    segment = next((node.directory / "log").glob("*.log"))
    (tmp_path / "soft").symlink_to(segment)
    (tmp_path / "hard").hardlink_to(segment)
    (tmp_path / "dangling").symlink_to(node.directory / "log/new")
    links = [tmp_path / name for name in ("soft", "hard", "dangling")]
    (other.directory / "log").rename(tmp_path / "elsewhere")
    (other.directory / "log").symlink_to(tmp_path / "elsewhere")
    others = [other.directory / "team.key", next((other.directory / "log").iterdir())]
    for path in [*links, node.directory / "newcomers.toml", *others]:
        before = path.exists() and path.read_bytes()
        assert export(node, "-o", path).returncode == 1, path
        assert (path.exists() and path.read_bytes()) == before
    assert export(node, "-o", node.directory / "shift.jsonl").returncode == 0
