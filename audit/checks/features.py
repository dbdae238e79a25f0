"""Wants end on the winner, commands come at most once and in time, and files arrive whole."""

from collections.abc import Iterator

from .. import team
from ..history import Finding, History, answered
from ..record import Event

_CALLING = 0.25
"""Seconds that a host may take between noting a call and making it."""


def check(history: History) -> Iterator[Finding]:
    yield from _wants(history)
    yield from _commands(history)
    yield from _files(history)


def _wants(history: History) -> Iterator[Finding]:
    given: dict[str, dict[str, int]] = {}
    for event in history.events:
        node = event["node"]
        if event["what"] == "want":
            given[node] = dict.fromkeys(event["keys"], 0)
        elif event["what"] == "wanted":
            history.counts["wanted values"] += 1
            key, version = event["key"], event["values"][0]["version"]
            if key not in given[node] or version < given[node][key]:
                yield Finding("want", f"{node} at {event['t']:.3f} got {key!r} unasked, or an older version")
            given[node][key] = version
    pictures = {each["node"]: each for each in history.all["picture"] if each["kind"] == team.TILE}
    for node in given.keys() & pictures.keys() & set(history.readers):
        for winner in pictures[node]["winners"]:
            write = history.writes.get(winner["name"])
            if write and given[node].get(write.key, winner["version"]) < winner["version"]:
                yield Finding("want", f"the want of {node} lacks {write}", pending=True)


def _commands(history: History) -> Iterator[Finding]:
    calls = {call["order"]: call for call in history.all["command"]}
    replies: dict[str, str] = {}
    for event in history.all["served"]:
        history.counts["commands served"] += 1
        order, call = event["order"], calls.get(event["order"])
        where = f"{event['node']} at {event['t']:.3f} was handed the command {order}"
        if not call or call["to"] != event["node"]:
            yield Finding("command", f"{where}, which nobody sent to it")
        elif order in replies:
            yield Finding("command", f"{where} again")
        elif event["asked"] > _made_by(history, call) + min(call["timeout"], team.EXPIRY):
            yield Finding("command", f"{where} after its deadline")
        elif call.get("answer", {}).get("error", "OutcomeUnknown") != "OutcomeUnknown":
            yield Finding("command", f"{where}, which was refused")
        replies[order] = event["reply"]
    for withdrawal in [] if history.is_busy else history.all["withdrawal"]:
        if _is_unasked(history, call := calls[withdrawal["order"]], withdrawal["t"] + _CALLING):
            history.counts["commands withdrawn out of reach"] += 1
            if call["order"] in replies:
                yield Finding("command", f"{call['to']} was handed the withdrawn command {call['order']}")
    for order, call in calls.items():
        if call.get("answer", {}).get("reply") not in (None, replies.get(order)):
            yield Finding("command", f"{call['node']} got a reply to {order} that its robot did not give")


def _is_unasked(history: History, call: Event, until: float) -> bool:
    """Whether the caller's node ran until then, and heard nothing from the robot's side of a cut."""
    outages = (each for each in history.all["outage"] if each["node"] == call["node"])
    return not any(each["since"] < until and call["t"] < each["t"] for each in outages) and any(
        (each["sender"], each["node"]) == (call["to"], call["node"])
        and each["since"] < call["t"]
        and until < each["t"]
        for each in history.all["silence"]
    )


def _made_by(history: History, call: Event) -> float:
    """A caller that is frozen just after it has noted a call makes it that much later."""
    if history.is_busy:
        return answered(call)
    pauses = (each for each in history.all["outage"] if each["node"] == call["node"])
    ends = (each["t"] for each in pauses if abs(each["since"] - call["t"]) < _CALLING)
    return float(max(ends, default=call["t"]) + _CALLING)


def _files(history: History) -> Iterator[Finding]:
    sent = {call["file"]: call for call in history.all["send"]}
    recipients = [*team.RECIPIENTS, team.OBSERVER]
    for event in history.all["received"]:
        history.counts["files received"] += 1
        if event["hash"] != sent.get(event["file"], {}).get("hash") or event["node"] not in recipients:
            yield Finding("file", f"{event['node']} got {event['file']} with content that nobody sent to it")
    received = {(event["node"], event["file"]) for event in history.all["received"]}
    for name, call in sent.items():
        origin, is_saved = call["node"], "answer" in call and "error" not in call["answer"]
        if is_saved and origin in history.readers and not history.lost_disk(origin, call["t"]):
            for node in set(recipients) - {origin}:
                if (node, name) not in received and not history.lost_disk(node, call["t"]):
                    yield Finding("file", f"{node} lacks the file {name} of {origin}", pending=True)
