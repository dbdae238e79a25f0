"""Saved time-sensitive values that live for 10 minutes reach every reader, under kills, cuts, failing writes and `chown -R`.

The history is seeded, and has not been reduced.
"""

import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict

import rille

import lab
from store_lab import Team, faulty_disks, verdict

MODE = ["chown", "eio", "chain"]
NEW = lab.RILLE
if "up" in MODE:
    lab.RILLE = os.environ["RILLE_06"]

sys.argv[1:] = ["6", "40", "chown,eio,chain"]
seed, seconds = int(sys.argv[1]), float(sys.argv[2]) if len(sys.argv) > 2 else 15
rng = random.Random(seed)
types = {
    kind: {"policy": policy, "urgency": "time-sensitive", "expiry": "10m", "max_rate": 200}
    for kind, policy in [("warn", "all"), ("mark", "latest")]
}
team = Team(rng.choice([3, 3, 4]), types, broadcast=rng.random() < 0.75)
names, began = team.names, time.monotonic()
writers, is_running, is_writing = names[: rng.choice([1, 1, 2])], True, True
print(
    f"seed {seed}: {len(names)} nodes, broadcast {team.broadcast}",
    os.environ.get("KEEP") and team.folder,
    flush=True,
)
saved, newest, objections, PASSING = (
    defaultdict(list),
    {},
    Counter(),
    (rille.NodeDown, rille.OutcomeUnknown, rille.OverRate, rille.DiskFull, rille.CatchingUp, TimeoutError),
)


RC = {}


def object_(kind, text):
    objections[kind] += 1
    if objections[kind] <= 5:
        print(f"{time.monotonic() - began:6.1f} OBJECTION {kind}: {text}", flush=True)


def write(name):
    rng, client, number = random.Random(f"{seed}{name}"), team.client(name, 1), 0
    pause, sizes = rng.choice([0.008, 0.03, 0.3]), rng.choice([[10], [10, 200], [10] * 8 + [1800]])
    while is_writing:
        time.sleep(pause)
        number += 1
        try:
            if rng.random() < 0.8:
                client.write("warn", str(number), rng.randbytes(rng.choice(sizes)))
                saved[name].append(number)
            else:
                receipt = client.write("mark", str(rng.randrange(30)), rng.randbytes(rng.choice(sizes)))
                newest[receipt.key, name] = receipt.version
                RC[receipt.key, name] = (round(time.monotonic() - began, 2), receipt)
        except PASSING:
            pass


class Reader:
    def __init__(self, name, how):
        self.name, self.how, self.streams, self.values, self.token = name, how, defaultdict(list), {}, None
        threading.Thread(target=self.run, daemon=True).start()

    def take(self, event):
        if isinstance(event, rille.Gap):
            "chown" in MODE or object_(
                "gap", f"{self.name}/{self.how} {event.place} after {self.streams[event.place.origin][-1:]}"
            )
        elif event.id.kind == "warn":
            stream = self.streams[event.id.origin]
            if stream and int(event.key) <= stream[-1]:
                object_(
                    "repeat-or-order", f"{self.name}/{self.how} {event.id} {event.key} after {stream[-1]}"
                )
            stream.append(int(event.key))
        else:
            if event.version <= self.values.get((event.key, event.id.origin), 0):
                object_("value-twice-or-back", f"{self.name}/{self.how} {event.id} {event.key}")
            self.values[event.key, event.id.origin] = event.version

    def run(self):
        for event in team.client(self.name).subscribe(list(types)) if self.how == "open" else ():
            self.take(event)
        while is_running:
            time.sleep(0.25)
            try:
                with team.client(self.name or random.choice(names), 1) as client:
                    if self.how == "cursor" and self.token:
                        client.acknowledge("c", self.token)
                    start = {"cursor": "c"} if self.how == "cursor" else {"token": self.token}
                    with client.subscribe(list(types), follow=False, **start) as events:
                        for _, event in zip(range(random.choice([1, 10, 9999])), events):
                            self.take(event)
                            self.token = events.token()
            except PASSING:
                pass


OLD = team.rille
upgraded = set()
if "eio" in MODE:
    faulty_disks(team)


def start(name):
    if time.monotonic() > began + seconds * 0.35 and rng.random() < 0.4:
        upgraded.add(name)
    team.rille = NEW if name in upgraded else OLD
    team.start(name)


team.start(*names)
time.sleep(5)
faults = Counter()
time.sleep(2)
readers = [Reader(name, how) for name in names for how in ("open", "cursor", "token")] + [
    Reader(None, "token")
]
[threading.Thread(target=write, args=(name,), daemon=True).start() for name in writers]
while time.monotonic() < began + seconds:
    time.sleep(rng.choice([0.05, 0.15, 0.3, 0.3, 1.5, 3]))
    name, pairs = rng.choice([*writers, *writers, *names, None, None]), None
    if name and "eio" in MODE and rng.random() < 0.6:
        rule = team.folder / f"{name}.rule"
        rule.write_text(
            f"{','.join(rng.sample(['sync', 'write', 'truncate', 'open', 'rename', 'unlink'], rng.randint(1, 4)))} / {rng.choice([100, 500, 1000])} {rng.choice([5, 28, 24])}"
        )
        time.sleep(rng.choice([0.05, 0.3, 1.5]))
        print(rule.read_text())
        rule.unlink()
        faults["eio"] += 1
        print(round(time.monotonic() - began, 1), "eio", name)
        if rng.random() < 0.6 and team.process[name].poll() is None:
            continue
    faults["kill"] += bool(name)
    team.kill(name, how=rng.choice([signal.SIGKILL, signal.SIGTERM]))
    if rng.random() < 0.8:
        pairs = {(a, b): rng.choice([0, 0, 0, 0.6, 1, 1]) for a in names for b in names if a < b}
        team.links(pairs | {(b, a): chance for (a, b), chance in pairs.items()})
    if (
        name
        and "chown" in MODE
        and rng.random() < 0.25
        and time.monotonic() > faults["at"] + 0
        and name == names[0]
    ):
        time.sleep(0.05)
        subprocess.run(["chown", "-R", "0:0", team.dir(name)])
        faults["chown"] += 1
        print("chown next")
    if name:
        start(name)
    if os.environ.get("VERBOSE"):
        print(
            f"{time.monotonic() - began:6.1f} restart {name}",
            {w: s[-1:] for w, s in saved.items()},
            pairs and {a + b: p for (a, b), p in pairs.items() if p},
            flush=True,
        )
for name in names:
    if "up" in MODE and name not in upgraded or team.process[name].poll() is not None:
        upgraded.add(name)
        team.kill(name)
        start(name)
is_writing = False
is_chain = rng.random() < 0.4 or "chain" in MODE
team.groups(*(zip(names, names[1:]) if is_chain else [names]))
for _ in range(45):
    time.sleep(1)
    left = [
        ("never-came", r, w, sorted(missed))
        for r in readers
        for w in writers
        if (missed := set(saved[w]) - set(r.streams[w]))
    ]
    left += [
        ("value-never-came", r, "", missed)
        for r in readers
        if (missed := [s for s, v in newest.items() if r.values.get(s, 0) < v])
    ]
    if not left:
        break
for kind, reader, origin, missed in left:
    object_(
        kind,
        f"{reader.name}/{reader.how} of {origin}: {len(missed)}, {missed[0]} to {missed[-1]}, chain {is_chain}",
    )
for k in sorted({k for kind, _, _, m in left if kind[0] == "v" for k in m})[:6]:
    print(
        RC[k],
        [
            [
                (r.version - newest[k])
                for r in team.client(n).get_each_origin("mark", k[0]).records
                if r.id.origin == k[1]
            ]
            for n in names
        ],
    )
if left:
    print([team.client(n).get("mark", "1").in_step for n in names])
    for n in names:
        print(team.call(n, "status").stdout)
verdict(
    not objections,
    f"seed {seed}: {sum(map(len, saved.values()))} records; {MODE} {dict(faults)} panics {sum(team.log(n).count('panicked') for n in names)} suspected {sum(team.log(n).count('may be a backup') + team.log(n).count('damage') for n in names)} objections: {dict(objections)}",
)
