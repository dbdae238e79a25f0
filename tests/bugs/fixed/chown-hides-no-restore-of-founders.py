"""Two founders grow to three, and the newcomer holds a task. The founders lose power, get backups from before the growth and
`chown -R`, and wake out of its range.

Expected: a claim is never granted twice, whether the backups are copied in, or moved back with `rille restored`.
"""

import subprocess

import claims_lab as c
import lab


def shell(line: str) -> None:
    for node in founders:
        subprocess.run(["sh", "-ec", line, "sh", node.dir, lab.RILLE], check=True, capture_output=True)


radio = c.Radio()
founders = c.team(2, radio=radio)
c.start(founders)
for node in founders:
    node.kill()
shell('mv "$1/log" "$1.aside"; cp -a "$1.aside" "$1/log"')
for node in founders:
    node.start()
c.need(lambda: "resume --claims" in str(founders[0].status()["problems"]), 30, "no wait for the operator")
subprocess.run([lab.RILLE, "resume", "--claims", "--node", founders[0].dir], check=True, capture_output=True)
holder = c.add(founders[0], "n2")[0].start()
c.need(lambda: all(node.votes() and len(node.voters()) == 3 for node in [*founders, holder]), 60, "no growth")
if holder.ask("claim", "site", timeout=60)["outcome"] != "granted":
    c.give_up("no first grant")
radio.split(founders)
outcomes = []
for restore, then in [('cp -a "$1.aside" "$1/log"', ":"), ('mv "$1.aside" "$1/log"', '"$2" restored "$1"')]:
    for node in founders:
        node.kill()
    shell(f'rm -rf "$1/log" "$1/newcomers.toml"; {restore}; chown -R "$(id -u)" "$1"; {then}')
    for node in founders:
        node.start()
    outcomes.append(founders[1].ask("claim", "site", timeout=5)["outcome"])
lab.verdict("granted" not in outcomes, f"a founder is answered {outcomes}")
