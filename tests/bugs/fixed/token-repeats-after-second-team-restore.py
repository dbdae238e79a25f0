"""A stored token repeats no record when the whole team is put back from one announced backup, also for the second time.

After each restore, one more program starts with the token of the backup's time. All present their tokens again at every boot. A token
may be refused, before any event, only once a restore has taken a record that it has passed. Otherwise it gives just the new records.

--control: the team is put back only once.
"""

import rille

import record_lab as lab

radio, nodes = lab.team(2, [lab.kind("finding", "all", "mission-critical")])
radio.groups([node.start() for node in nodes])
a = nodes[0]


class Program:
    def __init__(self, token: bytes | None) -> None:
        self.token, self.due, self.may_be_refused = token, [], False

    def read(self, client: rille.Client) -> None:
        got = []
        try:
            with client.subscribe("finding", token=self.token) as findings:
                while self.due[-1] not in got:
                    got.append(getattr(findings.next(timeout=40), "key", "gap"))
                self.token = findings.token()
        except rille.Invalid:
            if self.may_be_refused and not got:
                return
            got.append("a refusal")
        if got != self.due:
            lab.verdict(False, f"token {programs.index(self)} got {got} in place of {self.due}")
        self.due, self.may_be_refused = [], False


def write_and_read(key: str) -> None:
    with rille.Client(a.dir) as client:
        assert client.wait_replicated(client.write("finding", key, b"x"), timeout=40)
        for program in programs:
            program.due.append(key)
            program.read(client)


programs = [Program(None)]
write_and_read("first")
backups, saved_token = [(node.stop(), node.back_up())[1] for node in nodes], programs[0].token
[node.start() for node in nodes]
for day in "a" if lab.CONTROL else "ab":
    for boot in range(5):
        a.stop()
        a.start()
        write_and_read(f"{day}{boot}")
    [node.stop() for node in nodes]
    [node.restore(backup) for node, backup in zip(nodes, backups)]
    [node.start() for node in nodes]
    for program in programs:
        program.due, program.may_be_refused = [], True
    programs.append(Program(saved_token))
write_and_read("last")
lab.verdict(
    True, f"{sum(program.may_be_refused for program in programs)} of {len(programs)} tokens were refused"
)
