"""Two voters and a member lose power, and get `chown -R`. Later the member takes over the vote, and the voters get backups
from earlier in that boot and wake out of its range.

Expected: claims go on without an operator after the first, and a task is not granted twice after the second.
"""

import subprocess

import lab
from field_lab import until
from roles_lab import line, team


def run(node: lab.Node, *words: str) -> bool:
    done = subprocess.run([lab.RILLE, *words, "--node", node.dir], capture_output=True, check=False)
    return done.returncode == 0


def shell(command: str) -> None:
    for node in voters:
        subprocess.run(["sh", "-ec", command, "sh", node.dir], check=True)


def restart(meanwhile: str) -> None:
    for node in voters:
        node.kill()
    shell(f'{meanwhile}; chown -R "$(id -u)" "$1"')
    for node in voters:
        node.start()


*voters, member = nodes = team("voter", "voter", "observer")
line(0, 1, 2, 0)
for node in nodes:
    node.start()
assert run(member, "team", "change", "--set", "n2", "--role", "member")
restart(":")
goes_on = run(voters[0], "claim", "first", "--timeout", "20s")
if goes_on:
    shell('cp -a "$1/log" "$1.backup"')
    for name, role in [("n2", "voter"), ("n0", "member"), ("n1", "member")]:
        assert run(member, "team", "change", "--set", name, "--role", role)
    assert until(lambda: run(member, "claim", "site", "--timeout", "20s"), 20)
    line(0, 1)
    restart('cp -a "$1.backup/." "$1/log"')
is_double = goes_on and run(voters[0], "claim", "site", "--timeout", "5s")
lab.verdict(goes_on and not is_double, f"claims go on: {goes_on}; a task is granted twice: {is_double}")
