"""One rover of the survey: `python explorer.py NODE_DIRECTORY`. It may lose its power at any line."""

import json
import sys
import threading
import time
from collections import ChainMap
from contextlib import suppress
from pathlib import Path

import tube

import rille


def tasks_beyond(segment: str, task: str, onward: list[str]) -> dict[str, str]:
    """A task goes on into the first branch. The others are new tasks, unless they are far from the trunk."""
    shared = onward[1:] if len(segment.lstrip("t")) <= tube.RANGE else []
    return {each: f"survey/{each}" if each in shared else task for each in onward}


def choose(client: rille.Client, tasks: dict[str, str], may_claim: bool) -> str | None:
    """Gives a frontier that is this rover's. `tasks` has the task of each, the nearest first."""
    try:
        held = {task.name for task in client.held()}
    except rille.CatchingUp:
        return None  # The power has failed during a claim, and only the landers know how that went.
    for task in held.difference(tasks.values()):
        client.complete(task, wait=False)
    if may_claim and held.isdisjoint(tasks.values()) and (pick := client.claim_any(tasks.values(), within=3)):
        held.add(pick.task)
    return next((segment for segment, task in tasks.items() if task in held), None)


def find_frontiers(client: rille.Client, place: str) -> dict[str, str]:
    """The segments that have been found and not surveyed, as the team's surveys name them."""
    surveys = {record.key: json.loads(record.payload) for record in client.scan("surveyed")}
    found = dict(ChainMap({tube.FIRST: "survey/entrance"}, *surveys.values()))
    nearest_first = sorted(found.keys() - surveys.keys(), key=lambda it: (tube.distance(place, it), it))
    return {segment: found[segment] for segment in nearest_first}


def explore(client: rille.Client, body: tube.Body) -> None:
    while True:
        frontiers = find_frontiers(client, body.place)
        if segment := choose(client, frontiers, may_claim=len(body.place) <= tube.RANGE):
            survey(client, body, segment, frontiers[segment])
        else:
            body.drive(body.place[: tube.RANGE])


def survey(client: rille.Client, body: tube.Body, segment: str, task: str) -> None:
    # Idle rovers wait near the landers, so it brings a new task there before it goes on past the fork.
    fork = client.get("surveyed", segment[:-1]).record
    if fork and fork.id.origin == body.name and set(json.loads(fork.payload).values()) != {task}:
        body.drive(segment[: min(len(body.place), tube.RANGE)])
        client.wait_received(rille.Receipt(fork.id, fork.key, fork.version), "lander-a")
    body.drive(segment)
    tiles, onward = body.survey()
    batch = [("map.fine", f"{segment}/{number}", tile) for number, tile in enumerate(tiles)]
    batch.append(("surveyed", segment, json.dumps(tasks_beyond(segment, task, onward)).encode()))
    # One batch is saved whole or not at all, so a power cut leaves no half of a survey.
    client.write_batch([*batch, ("finding", segment, b"")])


def report(client: rille.Client, body: tube.Body) -> None:
    while True:
        with suppress(rille.Error):
            client.write("pose", body.name, body.place.encode())
        time.sleep(0.1)


def main(node: Path) -> None:
    with rille.Client(node) as client:
        body = tube.Body(node)
        threading.Thread(target=report, args=(client, body), daemon=True).start()
        explore(client, body)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
