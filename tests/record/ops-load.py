# ruff: noqa: F821
"""Write streams, files under shared names, status and changes of the key, for team-load.py, which runs this file in its own scope.

Their types and rules are in ops-checker.py.
"""

import contextlib
import tempfile

import grpc

WRITE_STREAM = "/rille.v1.Node/WriteStream"


async def streamer(node):
    """Streams of requests, some of which must be refused. Some streams are cut short, and a plain write of their key follows."""
    client = rille.AsyncClient(node.dir, patience=1)
    while loading:
        await asyncio.sleep(random.expovariate(1 / 1.5))
        t0, key, sent, ending = now(), f"{node.name}/{uneven(2)}", [], "done"
        async with grpc.aio.insecure_channel(
            f"unix:{node.dir}/rille.sock",
            options=[("grpc.default_authority", "localhost"), ("grpc.use_local_subchannel_pool", 1)],
        ) as channel:
            call = channel.stream_stream(
                WRITE_STREAM, proto.WriteRequest.SerializeToString, proto.WriteStreamReply.FromString
            )()

            async def send():
                for _ in range(random.choice([2, 5, 12, 30])):
                    m, bad = next(numbers), random.choice([None] * 12 + ["type", "key"])
                    kinds = random.choice(
                        [
                            ["feed"],
                            ["feed"],
                            ["feedv"],
                            ["feed", "feedv"],
                            ["feedts", "feed"],
                            ["feedts"],
                            ["feedv", "feedts"],
                        ]
                    )
                    records = [proto.NewRecord(kind=k, key=key, payload=b"m%08d" % m) for k in kinds]
                    if random.random() < 0.04 and "budget" not in FAULTS:
                        kinds = kinds + ["lump"]
                        records.append(
                            proto.NewRecord(
                                kind="lump",
                                key=key,
                                payload=random.randbytes(random.choice([100_000, 1_500_000])),
                            )
                        )
                    if bad:
                        records.append(
                            proto.NewRecord(kind="nothing", key="k")
                            if bad == "type"
                            else proto.NewRecord(kind="feed", key="k" * 300)
                        )
                    sent.append({"m": m, "kinds": kinds, "bad": bad, "t0": now(), "r": "unknown"})
                    await call.write(proto.WriteRequest(records=records, sent_us=int(now() * 1e6)))
                    await asyncio.sleep(random.choice([0, 0, 0, 0.002, 0.05]))
                await call.done_writing()

            async def receive():
                for index in count():
                    if (reply := await call.read()) is grpc.aio.EOF:
                        return
                    if index >= len(sent):
                        sent.append({"m": 0, "kinds": [], "bad": None, "t0": now()})
                    sent[index].update(
                        t1=now(),
                        r="refused" if reply.HasField("refusal") else "saved",
                        code=reply.refusal.code,
                        why=reply.refusal.message[:80],
                        ids=[[r.id.kind, r.id.boot, r.id.seq, r.version] for r in reply.receipts],
                    )

            sender, limit = asyncio.ensure_future(send()), random.choice([0.01, 0.05, 0.2, 20, 20, 20, 20])
            try:
                await asyncio.wait_for(receive(), limit)
            except TimeoutError:
                ending = "left"
            except grpc.aio.AioRpcError as error:
                ending = f"{error.code().name} {error.details()}"[:120]
            call.cancel()
            sender.cancel()
            await asyncio.gather(sender, return_exceptions=True)
        note("s-stream", node, t0=t0, key=key, sent=sent, ending=ending)
        if random.random() < 0.6:
            put = {"m": next(numbers), "kinds": ["feedv"], "bad": None, "t0": now(), "r": "saved"}
            try:
                await client.write("feedv", key, b"m%08d" % put["m"])
            except rille.Error as error:
                put["r"] = "unknown" if isinstance(error, rille.OutcomeUnknown) else "refused"
            note("s-put", node, key=key, sent=[put | {"t1": now()}])
        with contextlib.suppress(rille.Error):
            await asyncio.sleep(random.expovariate(10))
            t0 = now()
            client.forget_floors("feedv")
            value, _ = await client.get("feedv", key)
            note("s-get", node, t0=t0, key=key, m=value and int(value.payload[1:9]))


async def drops(node, client, **more):
    t0, listed = now(), [x for x in await client.transfers() if x.kind == "drop"]
    state = lambda x: proto.Transfer.State.Name(x.state)[6:]
    files = [
        {
            "id": str(x.id),
            "name": x.name,
            "o": x.origin,
            "state": state(x),
            "old": x.superseded,
            "sha": x.sha256.hex()[:12],
        }
        for x in listed
    ]
    note("f-list", node, t0=t0, files=files, **more)
    return files


async def take(node, client, name, ident, timeout, **more):
    with tempfile.TemporaryDirectory(dir=lab.FOLDER / "files") as folder:
        path, t0, said = Path(folder) / name, now(), {}
        if is_taken := random.random() < 0.1 and not more:
            path.write_bytes(b"mine")
        note("f-ask", node, name=name, id=ident and str(ident))
        try:
            said = {
                "got": str(
                    (await client.receive_file("drop", name, id=ident, into=folder, timeout=timeout)).id
                )
            }
        except (rille.Error, TimeoutError, OSError) as error:
            said = failure(error)
        data = path.read_bytes() if path.exists() else None
        note(
            "f-take",
            node,
            t0=t0,
            name=name,
            id=ident and str(ident),
            is_taken=is_taken,
            is_mine=data == b"mine",
            sha=data and hashlib.sha256(data).hexdigest()[:12],
            **said,
            **more,
        )


async def dropper(node):
    """Sends, offers, cancels, takes and declines files, under few names."""
    client = rille.AsyncClient(node.dir, patience=1)
    while loading:
        await asyncio.sleep(random.expovariate(2))
        op = random.choices(
            ["send", "cancel", "name", "id", "remove"], [3 / SIZE / (3 if quiet else 1), 0.5, 3, 1, 0.5]
        )[0]
        try:
            files = await drops(node, client)
            theirs = [f for f in files if f["o"] != node.name]
            if op == "send":
                name, how = (
                    random.choice(["shared", f"of-{node.name}"]),
                    random.choice([{}, {}, {}, {"offer": True}, {"carry": True}]),
                )
                path = lab.FOLDER / "files" / f"d{next(numbers)}"
                path.write_bytes(
                    data := path.name.encode()
                    + random.randbytes(random.choice([0, 300, 300, 5000, 5000, 20000, 70000]))
                )
                sent = {"t0": now(), "name": name, "sha": hashlib.sha256(data).hexdigest()[:12], **how}
                try:
                    sent["id"] = str((await client.send_file("drop", path, name=name, **how)).id)
                except (rille.Error, OSError) as error:
                    sent |= failure(error)
                note("f-send", node, **sent)
                path.unlink()
            elif op == "name" and theirs:
                await take(node, client, random.choice(theirs)["name"], None, 1)
            elif op == "id" and theirs:
                await take(node, client, (f := random.choice(theirs))["name"], int(f["id"]), 1)
            elif (
                pool := [f for f in files if f["state"] in ("SENDING", "OFFERED") and f["o"] == node.name]
                if op == "cancel"
                else theirs * (op == "remove")
            ):
                f = random.choice(pool[-3:])
                note("f-remove-call", node, id=f["id"], sha=f["sha"])
                await client.remove_file("drop", f["name"], id=int(f["id"]))
                note("f-remove", node, id=f["id"], sha=f["sha"])
        except rille.Error:
            pass


async def looker(node):
    """Status, and the team's."""
    client = rille.AsyncClient(node.dir, patience=1)
    asks_team = R.random() < 0.5
    while True:
        await asyncio.sleep(random.expovariate(1))
        with contextlib.suppress(rille.Error, FileNotFoundError):
            t0, s = now(), await client.status()
            said = json.loads(
                (await run("status", "--json", "--patience", "1s", "-n", node.dir)).stdout or "{}"
            )
            peers = {
                p["node"]: {
                    "link": p["link"],
                    "heard": p["last_heard_ms"],
                    "owed": p["owed_bytes"]["mission_critical"],
                    "told": (p.get("waiting") or {}).get("age_ms"),
                }
                for p in said.get("peers", [])
            }
            on_disk = (
                sum(path.stat().st_blocks * 512 for path in (node.dir / "log").iterdir())
                if "budget" in FAULTS and node.state == "up"
                else None
            )
            note(
                "o-status",
                node,
                t0=t0,
                peers=peers,
                used=s.disk_used,
                commits=s.counters.commits,
                on_disk=on_disk,
            )
            if asks_team:
                t0, team = now(), await client.team_status()
                age = lambda it, field: getattr(it, field) if it.HasField(field) else None
                note(
                    "o-team",
                    node,
                    t0=t0,
                    nodes={
                        it.node: {
                            "state": type(it).State.Name(it.state)[6:],
                            "seen": age(it, "seen_ms"),
                            "age": age(it, "age_ms"),
                        }
                        for it in team.nodes
                    },
                )


KEYS = {"home": next(lab.FOLDER.glob("*/t/team.key")).parent, "keys": []}


def key_state(node):
    """The number of the directory's key, and whether it keeps an older one. The old one is read first, since a running node removes it."""
    has_old, key = (node.dir / "team.key.old").exists(), (node.dir / "team.key").read_bytes()
    return [KEYS["keys"].index(key) if key in KEYS["keys"] else -1, has_old]


def note_keys(**more):
    note("k-state", keys={n.name: key_state(n) for n in nodes if not n.gone}, **more)


async def change_key(most=1, may_begin=True):
    """The next step of a change, as the manual has it."""
    home, keys, alive = KEYS["home"], KEYS["keys"], [n for n in nodes if not n.gone]
    keys[:] = keys or [(home / "team.key").read_bytes()]
    note_keys()
    if may_begin and all(key_state(n) == [len(keys) - 1, False] for n in alive):
        if len(keys) > 1:
            (old := lab.FOLDER / "files" / "old.key").write_bytes(keys[-2])
            (node := R.choice(alive)).state == "paused" and start(node)
            note("k-back", node, status=(await run("key", "change", node.dir, "--to", old)).returncode)
            await run("key", "end", home)
        await run("key", "change", home)
        keys.append((home / "team.key").read_bytes())
    lacking = [n for n in alive if key_state(n)[0] != len(keys) - 1]
    for node in R.sample(lacking, min(most, len(lacking))):
        node.state == "paused" and start(node)  # The command would wait for it.
        t0, done = now(), await run("key", "change", node.dir, "--to", home / "team.key")
        note(
            "k-change",
            node,
            t0=t0,
            number=len(keys) - 1,
            status=done.returncode,
            said=done.stderr.decode()[-200:],
        )
    note_keys()


async def ops_final(node):
    async with rille.AsyncClient(node.dir) as client:
        events = [x async for x in await client.subscribe(["feed", "feedts"], follow=False)]
        got = [
            [x.id.kind, x.id.origin, int(x.payload[1:9]), x.id.boot, x.id.seq, x.is_late]
            for x in events
            if isinstance(x, rille.Record)
        ]
        note(
            "s-final",
            node,
            final=True,
            got=got,
            values={r.key: int(r.payload[1:9]) async for r in client.scan("feedv")},
        )
        files = await drops(node, client, final=True)
        for name in {
            f["name"] for f in files if f["o"] != node.name and f["state"] == "WHOLE" and not f["old"]
        }:
            await take(node, client, name, None, 3, final=True)


OPS_PROGRAMS = (streamer, dropper, looker)
