"""Builds small records by hand, as a team of three would leave them."""

from .. import team
from ..checks import check
from ..history import History
from ..record import Event

NODES = ["a", "b", "c"]
ALL, LATEST, NONE = "all.key", "latest.key", "none.key"
WARNING, POSE = "all.time-sensitive", "latest.time-sensitive"


class Story:
    """Each event comes 10 ms after the last."""

    def __init__(self) -> None:
        self.events: list[Event] = []
        self.now = 100.0
        self.boots = dict.fromkeys(NODES, 1)
        for node in NODES:
            self.note(node, "start", team=NODES, floors_from=0.0)
        self.now += 2

    def note(self, node: str, /, what: str, **fields: object) -> Event:
        self.now += 0.01
        self.events.append({"what": what, "t": self.now, "node": node, "source": node, **fields})
        return self.events[-1]

    def call(self, node: str, /, what: str, answer: Event | None, **fields: object) -> None:
        label = str(len(self.events))
        self.note(node, what, call=label, **fields)
        if answer is not None:
            self.note(node, "answer", call=label, **answer)

    def write(self, node: str, kind: str, *, version: int = 0, size: int = 20, error: str = "") -> Event:
        """Returns the record as a reader would get it."""
        number = len(self.events)
        record = {
            "id": [kind, node, self.boots[node], number],
            "name": f"w{number}",
            "version": version or number,
        }
        answer: Event = {"error": error} if error else {"receipts": [[record["id"], record["version"]]]}
        self.call(node, "write", answer, records=[[record["name"], kind, "key", size]])
        return record | ({"expires": self.now + team.EXPIRY} if team.is_urgent(kind) else {})

    def replicated(self, record: Event) -> None:
        self.call(record["id"][1], "wait", {"replicated": True}, name=record["name"])

    def deliver(self, node: str, *records: Event, to: str = "") -> None:
        for record in records:
            subscriber = to or ("urgent" if team.is_urgent(record["id"][0]) else "bulk")
            self.note(node, "delivery", subscriber=subscriber, asked=self.now, **record)

    def gap(self, node: str, record: Event, to: str = "bulk") -> None:
        self.note(node, "gap", subscriber=to, id=record["id"])

    def acknowledge(self, node: str) -> None:
        self.call(node, "acknowledge", {}, subscriber="cursor", origins=NODES)

    def read(
        self, node: str, *values: Event, floors: bool = False, kind: str = LATEST, in_step: bool = False
    ) -> None:
        answer = {"values": values, "in_step": in_step}
        self.call(node, "read", answer, kind=kind, key="key", floors=floors, each_origin=True)

    def inspect(self, node: str, *held: Event) -> None:
        self.note(node, "inspection", held=[record["name"] for record in held])

    def wipe(self, node: str, action: str = "wipe") -> None:
        self.note(node, "disk", action=action)
        self.note(node, "boot")
        self.boots[node] += 1

    def task(self, node: str, request: str, outcome: str, **fields: object) -> None:
        self.call(node, "task", {"outcome": outcome, **fields}, request=request, task="task")

    def status(self, node: str, **fields: object) -> None:
        usual = {"boot": self.boots[node], "voting": True, "catching_up": [], "owed": {}}
        self.note(node, "status", disk_used=1, budget=2, **(usual | fields))

    def revoke(
        self, node: str, /, limit: int | None, outcome: str, reopen: bool = False, **fields: object
    ) -> None:
        self.call(node, "revoke", {"outcome": outcome, **fields}, task="task", fence=limit, reopen=reopen)

    def finish(self, *values: Event) -> None:
        """Every node says that it is done, and shows these values."""
        for node in NODES:
            self.status(node)
            self.note(node, "finished", part="writes")
            self.note(node, "finished", part="claims")
            for kind in filter(team.is_value, team.KINDS):
                shown = [value for value in values if value["id"][0] == kind]
                self.note(node, "picture", kind=kind, values=shown, winners=shown)

    def connect(self, seconds: int = 5) -> None:
        """Every node says for a while that its links are up."""
        for _ in range(seconds):
            for node in NODES:
                self.status(node, up=NODES)
            self.now += 1

    def broken(self, *, ended: bool = False, deadline: bool = False, is_busy: bool = False) -> set[str]:
        """The promises that the checks object to. Until the story has ended, anything may still arrive."""
        findings = check(History((dict(event) for event in self.events), is_busy=is_busy), deadline=deadline)
        return {finding.promise for finding in findings if ended or not finding.pending}
