"""What a read says beside its values is true: whom its node is level with, and each conflict."""

from collections import defaultdict
from collections.abc import Iterator

from .. import team
from ..history import Finding, History, Write
from ..record import Event


def check(history: History) -> Iterator[Finding]:
    had: defaultdict[tuple[str, str, str], list[tuple[float, Write]]] = defaultdict(list)
    for write in history.writes.values():
        if team.is_value(write.kind) and write.saved:
            for node, t in (write.first_handed_to | {write.origin: write.saved}).items():
                had[node, write.kind, write.key].append((t, write))
    for call in history.all["read"]:
        answer = call.get("answer", {})
        for peer, age in answer.get("level_with", {}).items():
            since = call["t"] - age - history.clock_error
            writes = [write for t, write in had[peer, call["kind"], call["key"]] if t < since]
            yield from _level(history, call, peer, writes)
        for conflict in answer.get("conflicts", []):
            yield from _conflict(history, call, conflict)


def _level(history: History, call: Event, peer: str, writes: list[Write]) -> Iterator[Finding]:
    t, got = call["answer"]["t"], {value["id"][1]: value["version"] for value in call["answer"]["values"]}
    history.counts["reads held to a teammate that they were level with"] += bool(writes)
    for write in writes:
        version = got.get(write.origin, 0) if call["each_origin"] else max(got.values(), default=0)
        if version < write.version and not (
            history.lost_disk(peer, write.called, t)
            or history.may_be_deleted(write.kind, write.key, write.version, t)
        ):
            yield Finding(
                "level", f"{call['node']} at {call['t']:.3f} is level with {peer}, but lacks {write}"
            )
            return


def _conflict(history: History, call: Event, conflict: Event) -> Iterator[Finding]:
    history.counts["conflicts"] += 1
    answer, write = call["answer"], history.writes.get(conflict["name"])
    where = f"{call['node']} at {call['t']:.3f} gave {write or conflict['id']} as a conflict"
    if not write or (write.kind, write.key) != (call["kind"], call["key"]):
        yield Finding("conflict", f"{where}, which nobody wrote to that key")
    elif not any(history.may_be_behind(node, answer["t"]) for node in [*history.nodes, team.OBSERVER]):
        yield Finding("conflict", f"{where}, before any disk fault")
    elif answer["values"] and conflict["version"] > max(value["version"] for value in answer["values"]):
        yield Finding("conflict", f"{where}, though it beats the winner")
