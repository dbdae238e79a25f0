"""Claims: every node wants the same few tasks, and each keeps one of its own for good."""

import asyncio
import dataclasses
from collections.abc import Awaitable

import rille

from ..record import now
from .application import Application

_HOT_TASKS = ["hot-a", "hot-b"]
_SECONDS_A_CHORE = 5
_FAR_AHEAD = 10**6


def keepsake(node: str) -> str:
    """A task that is never given back, so only its holder's retirement can free it."""
    return f"keepsake-of-{node}"


async def play(application: Application) -> None:
    await asyncio.gather(
        *(_contend(application, task) for task in _HOT_TASKS),
        _do_chores(application),
        _covet(application),
        _take_away(application),
    )
    for task in _HOT_TASKS:
        await _ask(application, "release", task)
    for node in application.nodes:
        await _ask(application, "claim", keepsake(node))
    await _list_mine(application)
    application.recorder.note("finished", part="claims")


async def _contend(application: Application, task: str) -> None:
    while application.is_loading():
        if await _ask(application, "claim", task):
            await application.idle(0.3)
            if application.random.random() < 0.8:
                await _ask(application, "release", task)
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
        # Earlier releases took the fence for an upper bound. An upgrade is over once the team has grown.
        is_wrong = random.random() < 0.2 and len(application.nodes) > len(application.team.founders)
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
            await _ask(application, "complete", task)
        await application.idle(1)


async def _covet(application: Application) -> None:
    await _ask(application, "claim", keepsake(application.team.me))
    while application.is_loading():
        await _list_mine(application)
        await application.idle(2)
        await _ask(application, "claim", keepsake(application.random.choice(application.nodes)))


async def _ask(application: Application, request: str, task: str) -> bool:
    call = application.recorder.call("task", request=request, task=task)
    return await _answer(application, call, getattr(application.client, request)(task))


async def _answer(application: Application, call: str, pending: Awaitable[rille.RevokeOutcome]) -> bool:
    try:
        outcome = await pending
    except rille.Error as error:
        application.recorder.fail(call, error)
        return False
    application.recorder.note(
        "answer", call=call, outcome=type(outcome).__name__, **dataclasses.asdict(outcome)
    )
    return bool(outcome)


async def _list_mine(application: Application) -> None:
    call = application.recorder.call("mine")
    try:
        tasks = await application.client.my_tasks()
        application.recorder.note("answer", call=call, tasks={task.name: task.fence for task in tasks})
    except rille.Error as error:
        application.recorder.fail(call, error)
