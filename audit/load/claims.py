"""Claims: every node wants the same few tasks, and each keeps one of its own for good."""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable

import rille

from ..record import now
from .application import Application

_HOT_TASKS = ["hot-a", "hot-b"]
_SECONDS_A_CHORE = 5
_SECONDS_A_DRAW = 2
_LOTS = 3
_FAR_AHEAD = 10**6


def keepsake(node: str) -> str:
    """A task that is never given back, so only its holder's retirement can free it."""
    return f"keepsake-of-{node}"


async def play(application: Application) -> None:
    await asyncio.gather(
        *(_contend(application, task) for task in _HOT_TASKS),
        _do_chores(application),
        _draw_lots(application),
        _covet(application),
        _list_held(application),
        _take_away(application),
    )
    for task in _HOT_TASKS:
        await _ask(application, "release", task)
    for node in application.nodes:
        await _ask(application, "claim", keepsake(node))
    await _list(application, "mine", application.client.my_tasks)
    application.recorder.note("finished", part="claims")


async def _contend(application: Application, task: str) -> None:
    while application.is_loading():
        if await _ask(application, "claim", task):
            await application.idle(0.3)
            if application.random.random() < 0.8:
                await _end(application, "release", task)
        elif application.random.random() < 0.05:
            await _ask(application, "release", task)
        await application.idle(0.6)


def _chore() -> str:
    return f"chore-{int(now() / _SECONDS_A_CHORE)}"


async def _take_away(application: Application) -> None:
    """Ends the grant of a hot task or a chore that this node last heard of, or names a wrong one."""
    random, client = application.random, application.client
    while application.is_loading():
        fences = {task.name: task.fence for task in await client.claims()}
        task = random.choice([_chore(), *(name for name in fences if name in _HOT_TASKS)])
        # Earlier releases took the fence for an upper bound.
        is_wrong = random.random() < 0.2 and application.is_upgraded()
        fence = fences.get(task, 1) + _FAR_AHEAD * is_wrong
        reopen = random.random() < 0.5
        call = application.recorder.call(
            "revoke", task=task, fence=fence, reopen=reopen, unseen=fence != fences.get(task)
        )
        await _answer(application, call, client.revoke(task, fence=fence, reopen=reopen))
        await application.idle(4)


async def _do_chores(application: Application) -> None:
    while application.is_loading():
        task = _chore()
        if await _ask(application, "claim", task):
            await _end(application, "complete", task)
        await application.idle(1)


async def _draw_lots(application: Application) -> None:
    """All nodes ask for the same new tasks at once, with deadlines that fall anywhere in their rounds."""
    random = application.random
    while application.is_loading():
        await asyncio.sleep(_SECONDS_A_DRAW - now() % _SECONDS_A_DRAW)
        draw = round(now() / _SECONDS_A_DRAW)
        prefix = f"lots-{draw}/"
        lots = [f"{prefix}{number}" for number in random.sample(range(_LOTS), random.randint(1, _LOTS))]
        if not await _can_choose(application):
            continue
        if random.random() < 0.08:
            # This draw's claims race with it, and the last one's may be held.
            await _close(application, random.choice([prefix, f"lots-{draw - 1}/"]))
        outcomes = await _choose(application, lots, within=10 ** random.uniform(-1.5, 0.7))
        for lot, outcome in outcomes.items():
            # No withdrawal may end the grant of a later call.
            is_held = outcome == "Granted" or (
                outcome == "GivenUp" and random.random() < 0.2 and await _ask(application, "claim", lot)
            )
            if is_held and random.random() < 0.8:
                await _end(application, "complete", lot)


async def _close(application: Application, prefix: str) -> None:
    call = application.recorder.call("close", prefix=prefix)
    await _answer(application, call, application.client.close_tasks(prefix))


async def _can_choose(application: Application) -> bool:
    """A node of an earlier release lacks the call."""
    try:
        return await application.client.claim_any([]) == rille.NoneFree()
    except rille.Error:
        return False


async def _choose(application: Application, lots: list[str], within: float) -> dict[str, str]:
    """Notes a choice as a claim of each task. Those before its pick are `Taken`, and later ones `Untried`."""
    recorder, client = application.recorder, application.client
    calls = {lot: recorder.call("task", request="claim", task=lot, within=within) for lot in lots}
    try:
        answer = await (
            client.claim_any(lots, within=within) if lots[1:] else client.claim(lots[0], within=within)
        )
    except rille.Error as error:
        for call in calls.values():
            recorder.fail(call, error)
        return {}
    outcomes = dict.fromkeys(lots, "Taken" if answer == rille.NoneFree() else type(answer).__name__)
    fields = dict.fromkeys(lots, dataclasses.asdict(answer))
    if isinstance(answer, rille.Picked):
        place = lots.index(answer.task)
        outcomes = dict.fromkeys(lots[:place], "Taken") | dict.fromkeys(lots[place:], "Untried")
        outcomes[answer.task], fields = "Granted", {answer.task: {"fence": answer.fence}}
    for lot, call in calls.items():
        recorder.note("answer", call=call, outcome=outcomes[lot], **fields.get(lot, {}))
    return outcomes


async def _covet(application: Application) -> None:
    await _ask(application, "claim", keepsake(application.team.me))
    while application.is_loading():
        await _list(application, "mine", application.client.my_tasks)
        await application.idle(2)
        await _ask(application, "claim", keepsake(application.random.choice(application.nodes)))


async def _end(application: Application, request: str, task: str) -> None:
    await _ask(application, request, task, wait=application.random.random() < 0.5)


async def _ask(application: Application, request: str, task: str, **options: bool) -> bool:
    call = application.recorder.call("task", request=request, task=task, **options)
    return await _answer(application, call, getattr(application.client, request)(task, **options))


async def _answer(
    application: Application, call: str, pending: Awaitable[rille.RevokeOutcome | rille.StillHeld]
) -> bool:
    try:
        outcome = await pending
    except rille.Error as error:
        application.recorder.fail(call, error)
        return False
    application.recorder.note(
        "answer", call=call, outcome=type(outcome).__name__, **dataclasses.asdict(outcome)
    )
    return bool(outcome)


async def _list_held(application: Application) -> None:
    while application.is_loading():
        if application.is_upgraded():
            await _list(application, "held", application.client.held)
        await application.idle(0.3)


async def _list(application: Application, what: str, ask: Callable[[], Awaitable[list[rille.Task]]]) -> None:
    call = application.recorder.call(what)
    try:
        tasks = await ask()
        application.recorder.note("answer", call=call, tasks={task.name: task.fence for task in tasks})
    except rille.Error as error:
        application.recorder.fail(call, error)
