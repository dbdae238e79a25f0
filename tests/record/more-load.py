# ruff: noqa: F821
"""Further programs for team-load.py, which runs this file in its own scope. Their types and rules are in more-checker.py."""

STREAMED = ["diary", "twin", "near", "own"]


def short(x):
    if isinstance(x, rille.Record):
        return {
            "k": x.id.kind,
            "o": x.id.origin,
            "m": int(x.payload[1:9]),
            "key": x.key,
            "v": x.version,
            "late": x.is_late,
            "brk": x.follows_break,
        }
    return {"k": x.place.kind, "o": x.place.origin, "key": getattr(x, "key", None)}


async def hasty(node):
    """Gives calls up, through several clients, and then makes others on the same keys."""
    clients = [rille.AsyncClient(node.dir, patience=1) for _ in range(3)]
    while loading:
        await asyncio.sleep(random.expovariate(4))
        kind, key = random.choice(["order", "order", "orderts", "mine"]), f"{node.name}/{uneven(3)}"
        for limit in [
            random.choice([0.0005, 0.002, 0.02, 0.1]) for _ in range(random.choice([0, 1, 1, 3]))
        ] + [5]:
            client, m, t0 = random.choice(clients), next(numbers), now()
            how = random.choice(["write"] * 5 + ["delete", "prefix"]) if kind == "order" else "write"
            call = (
                client.write(kind, key, b"m%08d" % m)
                if how == "write"
                else client.delete(kind, key)
                if how == "delete"
                else client.delete_prefix(kind, f"{node.name}/")
            )
            try:
                r = {"r": "saved", "v": (await asyncio.wait_for(call, limit)).version}
            except (rille.Error, TimeoutError) as error:
                r = {
                    "r": "unknown" if isinstance(error, (TimeoutError, rille.OutcomeUnknown)) else "refused",
                    **failure(error),
                }
            note("m-put", node, k=kind, key=key, m=m, how=how, t0=t0, **r)
        for _ in range(2):
            await asyncio.sleep(random.expovariate(20))
            try:
                t0, client = now(), random.choice(clients)
                client.forget_floors(kind)
                value, _ = await client.get(kind, key)
                note("m-get", node, k=kind, key=key, t0=t0, m=value and short(value)["m"])
            except rille.Error:
                pass


async def batcher(node):
    """Batches that take several commits, and the recipe for finding out what became of one."""
    client, large = rille.AsyncClient(node.dir, patience=2), 0 if FAULTS & {"budget"} else 5
    while loading:
        await asyncio.sleep(random.expovariate(2))
        m, t0 = next(numbers), now()
        batch = [
            (k, "", b"m%08d" % m)
            for k in random.sample(["diary", "twin"], 2)
            + random.sample(["near", "own"], random.choice([0, 0, 1, 2]))
        ]
        if large and random.random() < 0.15:
            large -= 1
            batch.insert(
                1, ("blob", "b", b"m%08d" % m + random.randbytes(random.choice([1_200_000, 3_000_000])))
            )
        try:
            await asyncio.wait_for(client.write_batch(batch), random.choice([0.002, 0.02, 10, 10, 10, 10]))
            r = {"r": "saved"}
        except (rille.Error, TimeoutError) as error:
            r = {
                "r": "unknown"
                if isinstance(error, rille.OutcomeUnknown)
                else "left"
                if isinstance(error, TimeoutError)
                else "refused",
                **failure(error),
            }
        note("m-batch", node, m=m, t0=t0, kinds=[it[0] for it in batch], **r)
        while r["r"] in ("unknown", "left"):
            try:
                await client.write_batch([])
                events = [short(x) async for x in await client.subscribe(["diary", "twin"], follow=False)]
                note(
                    "m-fate",
                    node,
                    m=m,
                    seen=[e["k"] for e in events if e.get("m") == m],
                    gaps=any("m" not in e for e in events),
                )
                break
            except rille.Error:
                await asyncio.sleep(0.3)


async def sharer(node, part=0):
    """Two programs share a cursor, each with its own types, and acknowledge late, twice and out of order."""
    if not part:
        spawn(sharer(node, 1), node)
    kinds, tokens = STREAMED[part::2], []
    while True:
        async with rille.AsyncClient(node.dir, patience=1) as client:
            try:
                stream, limit, got = (
                    await client.subscribe(kinds, cursor="shared"),
                    now() + random.expovariate(1 / 2),
                    [],
                )
                note("m-open", node, part=part)
                while now() < limit:
                    try:
                        note("m-ev", node, part=part, **(e := short(await stream.next(0.3))))
                        got += [[e["k"], e["m"]]] if "m" in e else []
                    except TimeoutError:
                        pass
                    if random.random() < 0.15:
                        tokens.append(stream.token())
                        await client.acknowledge("shared", tokens[-1])
                        note("m-ack", node, part=part, got=got)
                        got = []
                        if random.random() < 0.3:
                            await client.acknowledge("shared", random.choice(tokens))
            except rille.Error as error:
                note("m-error", node, **failure(error))
                await asyncio.sleep(0.5)


async def follower(node):
    """Resumes from its token after a few events each time, and sometimes from an earlier token, as after its own crash."""
    token, name = None, "token"
    while True:
        async with rille.AsyncClient(node.dir, patience=1) as client:
            try:
                stream, got = await client.subscribe(STREAMED, token=token), []
                try:
                    for _ in range(random.choice([1, 2, 5, 30])):
                        got.append({**short(await stream.next(1)), "t": now()})
                except TimeoutError:
                    pass
                if random.random() < 0.8 or not loading:
                    token = stream.token()
                    for e in got:
                        note("m-ev", node, part=name, **e)
            except rille.Error as error:
                note("m-error", node, **failure(error))
                await asyncio.sleep(0.5)


async def watcher(node):
    """One watch for the whole run."""
    while True:
        try:
            node.watched = {}
            async for task in await rille.AsyncClient(node.dir, patience=5).watch_claims():
                node.watched[task.name] = [task.state, task.node, task.fence]
                note("m-watch", node, task=task.name, now=node.watched[task.name])
        except rille.Error as error:
            note("m-error", node, **failure(error))
            await asyncio.sleep(1)


async def more_final(node):
    async with rille.AsyncClient(node.dir) as client:
        events, values = [short(x) async for x in await client.subscribe(STREAMED, follow=False)], {}
        for kind in ("order", "orderts", "mine"):
            values[kind] = {r.key: short(r)["m"] async for r in client.scan(kind)}
        listed = {t.name: [t.state, t.node, t.fence] for t in await client.claims() if t.name[0] == "d"}
        note(
            "m-final",
            node,
            final=True,
            listed=listed,
            watched=getattr(node, "watched", None),
            events=events,
            values=values,
        )


PROGRAMS = (hasty, batcher, sharer, follower, watcher)
