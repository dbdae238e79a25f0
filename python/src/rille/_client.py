"""The calls of the API."""

import os
from collections.abc import Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import ClassVar, TypeVar
from weakref import WeakSet

from . import _commands, _files
from . import rille_pb2 as proto
from ._asyncio_transport import AsyncioTransport
from ._commands import AsyncRequests, Reply
from ._connection import Connection, Deadline, repeated
from ._errors import Invalid, Retired
from ._progress import Floors, refined, stored_key, token_from_bytes
from ._records import (
    Confirmation,
    Receipt,
    Record,
    Value,
    Values,
    conflicts_from,
    id_from,
    levels_from,
    record_from,
)
from ._scan import AsyncScan
from ._streams import AsyncClaimWatch, AsyncSubscription
from ._tasks import (
    Choice,
    Done,
    Outcome,
    RevokeOutcome,
    StillHeld,
    Task,
    choice_from,
    closing_from,
    explained,
    outcome_from,
    revoke_outcome_from,
    tasks_from,
    within_us,
)
from ._transport import Transport
from ._wants import AsyncWant
from ._writes import Payload, Write, now_us

S = TypeVar("S", AsyncSubscription, AsyncClaimWatch, AsyncRequests, AsyncWant)


def _check_key(key: str) -> None:
    """Protobuf would take None for the empty key."""
    if not isinstance(key, str):
        raise TypeError(f"a key is a str, not {type(key).__name__}")


_WAS_RECEIVED = {Confirmation.RECEIVED: True, Confirmation.LOST: False, Confirmation.UNKNOWN: None}


class AsyncClient:
    """A client of one node, for asyncio. A `timeout` is in seconds, and ends in `TimeoutError`."""

    _transport: ClassVar[type[Transport]] = AsyncioTransport

    def __init__(self, node: str | os.PathLike[str] | None = None, *, patience: float = 10.0) -> None:
        """`node` is the node's directory or its socket: by default `$RILLE_NODE`, or the current directory.

        The node need not be running yet. A call waits `patience` seconds for a node that is down before it
        raises `NodeDown`; `math.inf` waits for ever.
        """
        path = Path(os.environ.get("RILLE_NODE", ".") if node is None else node).absolute()
        self._connection = Connection(path, patience, self._transport)
        self._floors = Floors()
        self._streams: WeakSet[AsyncSubscription | AsyncClaimWatch | AsyncRequests | AsyncWant] = WeakSet()

    async def write(self, kind: str, key: str, payload: Payload) -> Receipt:
        """Saves one record of type `kind`, and returns once it is fsynced."""
        return (await self.write_batch([(kind, key, payload)]))[0]

    async def write_batch(self, records: Iterable[tuple[str, str, Payload]]) -> list[Receipt]:
        """Saves records (type, key, payload) together. The node accepts all of them or none."""
        write = Write(records, self._floors)
        return write.receipts(
            await self._connection.call_in_order("Write", write.request, proto.WriteReply, once=True)
        )

    async def delete(self, kind: str, key: str) -> Receipt:
        """Deletes a key of a `latest` type that is not time-sensitive, whoever wrote it."""
        _check_key(key)
        request = partial(proto.DeleteRequest, kind=kind, key=key, after=self._floors.highest(kind, key))
        reply = await self._connection.call_in_order("Delete", request, proto.Receipt, once=True)
        self._floors.note_deletion(kind, key, reply.id.origin, reply.version)
        return Receipt(id_from(reply.id), key, reply.version)

    async def delete_prefix(self, kind: str, prefix: str) -> Receipt:
        """The same for all keys that begin with `prefix`, which may have 100 bytes.

        One record takes the place of their values and deletions, and frees their room.
        """
        _check_key(prefix)
        after = self._floors.highest_under(kind, prefix)
        request = partial(proto.DeleteRequest, kind=kind, key=prefix, after=after)
        reply = await self._connection.call_in_order("DeletePrefix", request, proto.Receipt, once=True)
        self._floors.note_deletion(kind, reply.key, reply.id.origin, reply.version)
        return Receipt(id_from(reply.id), reply.key, reply.version)

    async def wait_replicated(self, receipt: Receipt, *, timeout: float | None = None) -> bool | None:
        """Waits until another node has fsynced the record. False means that it is lost, and None unknown."""
        return _WAS_RECEIVED[await self.confirm(receipt, timeout=timeout)]

    async def wait_received(
        self, receipt: Receipt, node: str, *, timeout: float | None = None
    ) -> bool | None:
        """Like `wait_replicated`, for the teammate `node`."""
        return _WAS_RECEIVED[await self.confirm(receipt, node, timeout=timeout)]

    async def confirm(
        self, receipt: Receipt, node: str | None = None, *, timeout: float | None = None
    ) -> Confirmation:
        """Waits for the teammate `node`, or else for any. Tells a lost record from an unconfirmed one."""
        record = proto.Receipt(id=receipt.id._asdict(), key=receipt.key, version=receipt.version)
        if node is None:
            reply = await self._connection.call("WaitReplicated", record, proto.Replication, timeout=timeout)
        else:
            request = proto.WaitReceivedRequest(receipt=record, node=node)
            reply = await self._connection.call("WaitReceived", request, proto.Replication, timeout=timeout)
        if reply.unconfirmed:
            return Confirmation.UNKNOWN
        return Confirmation.LOST if reply.expired else Confirmation.RECEIVED

    async def get(self, kind: str, key: str) -> Value:
        """The value of a key that all nodes converge on, for a `latest` or `none` type."""
        values = await self._read_key(kind, key, each_origin=False)
        value = Value(values.records[0] if values.records else None, values.in_step)
        vars(value).update(vars(values))
        return value

    async def get_each_origin(self, kind: str, key: str) -> Values:
        """Every origin's value of a key."""
        return await self._read_key(kind, key, each_origin=True)

    def scan(self, kind: str, prefix: str = "", *, each_origin: bool = False) -> AsyncScan:
        """The current values of the keys that start with `prefix`, in order of key. It is no snapshot."""
        read_page = partial(self._scan, kind, prefix, each_origin)
        return AsyncScan(self._floors, read_page, partial(self._get, kind, each_origin), each_origin)

    async def want(
        self, kind: str, keys: str | Iterable[str] = (), *, prefix: str | Iterable[str] = ()
    ) -> AsyncWant:
        """Has the team send some values first, until the want is closed. It waits out restarts of the node.

        `keys` come in their order. Those that start with `prefix` follow, the newest value first. The type
        must be `latest`, and not time-sensitive. A node may want 256 keys and prefixes at once, in 4 KiB.
        """
        return await self._open(AsyncWant(self._connection, self._floors, kind, keys, prefix))

    async def fetch(
        self, kind: str, key: str, *, newer_than: int = 0, timeout: float | None = None
    ) -> Record:
        """Wants one key until it has a value whose version is above `newer_than`.

        Nothing can show that a key does not exist, so such a call ends only in `TimeoutError`.
        """
        _check_key(key)
        deadline = Deadline(timeout)
        async with AsyncWant(self._connection, self._floors, kind, key, ()) as want:
            self._streams.add(want)
            while (value := await want.next(deadline.left())) is not None:
                if isinstance(value, Record) and refined(value.version) > refined(newer_than):
                    return value
        raise Invalid("this client is closed")

    async def subscribe(
        self,
        kinds: str | Iterable[str],
        *,
        token: bytes | None = None,
        cursor: str | None = None,
        now: bool = False,
        follow: bool = True,
    ) -> AsyncSubscription:
        """Follows the records of some types, this node's own included. It waits out any restart of the node.

        It starts after a stored `token`, after what a named `cursor` has acknowledged, or `now`; with none of
        those, at the beginning. Without `follow`, it ends once the node has no more to deliver.
        """
        if (token is not None) + (cursor is not None) + now > 1:
            raise Invalid("a subscription starts from just one of `token`, `cursor` and `now`")
        request = proto.SubscribeRequest(
            kinds=[kinds] if isinstance(kinds, str) else kinds,
            token=None if token is None else token_from_bytes(token),
            cursor=cursor,
            now=proto.Empty() if now else None,
            until_caught_up=not follow,
        )
        return await self._open(AsyncSubscription(self._connection, self._floors, request))

    async def acknowledge(self, cursor: str, token: bytes) -> None:
        """Moves a named cursor to a subscription's token, and returns once that is fsynced."""
        request = partial(proto.AcknowledgeRequest, cursor=cursor, token=token_from_bytes(token))
        await self._connection.call_in_order("Acknowledge", request, proto.Empty, once=False)

    async def delete_cursor(self, cursor: str) -> None:
        """Forgets a named cursor, so that it no longer keeps records from being pruned."""
        request = partial(proto.DeleteCursorRequest, cursor=cursor)
        await repeated(partial(self._connection.call_in_order, "DeleteCursor", request, proto.Empty), None)

    async def call(self, kind: str, to: str, payload: Payload, *, timeout: float | None = None) -> Reply:
        """Sends a command to the node `to`, as a record of a time-sensitive `all` type. Returns the reply.

        It is handed over at most once, and never after `timeout` or the type's expiry. Without a timeout,
        the expiry is one. Silence raises `OutcomeUnknown`: the command may have been carried out. Giving up
        in any way withdraws the command, unless the node has released it to its addressee.
        """
        return await _commands.call(self._connection, kind, to, payload, timeout)

    async def serve(self, kind: str) -> AsyncRequests:
        """Takes the commands of one type that are for this node. It waits out any restart of the node.

        If several programs serve a type, each command goes to one of them.
        """
        return await self._open(AsyncRequests(self._connection, kind, self.write))

    async def send_file(
        self,
        kind: str,
        path: str | os.PathLike[str],
        *,
        name: str | None = None,
        offer: bool = False,
        carry: bool = False,
    ) -> proto.Transfer:
        """Gives the node a file to send, and returns once its copy is fsynced.

        With `offer` it is only announced, until a recipient asks. With `carry` all of it is queued at once,
        so that a teammate can carry it. The same file again, while it is on its way, sends no second one.
        """
        name = Path(path).name if name is None else name
        file = proto.Transfer(kind=kind, name=name, offered=offer, carry=carry)
        return await _files.send(self._connection, Path(path), file)

    async def receive_file(
        self,
        kind: str,
        name: str,
        *,
        into: str | os.PathLike[str] = ".",
        id: int | None = None,
        timeout: float | None = None,
    ) -> proto.Transfer:
        """Waits for a teammate's file, asking for it if it is only offered, and saves it in a folder.

        Of several with that name it takes the newest, or the one with `id`. It appears only whole, checked
        and fsynced. Another file with its name is never replaced: that raises `FileExistsError`. The node
        keeps its copy until `remove_file`.
        """
        request = proto.FileRequest(kind=kind, name=name, id=id)
        return await _files.receive(self._connection, request, Path(into), Deadline(timeout))

    async def remove_file(self, kind: str, name: str, *, id: int | None = None) -> None:
        """Frees the node's copy of a file, or declines it. At its origin, this cancels it."""
        request = partial(proto.FileRequest, kind=kind, name=name, id=id)
        remove = partial(self._connection.call_in_order, "RemoveFile", request, proto.Empty)
        # By a second try, the name may stand for another file.
        await (repeated(remove, None) if id else remove(once=True))

    async def transfers(self) -> list[proto.Transfer]:
        """Every file that the node sends or is a recipient of, oldest first."""
        return list((await self._connection.call("ListTransfers", proto.Empty(), proto.Transfers)).transfers)

    async def claim(self, task: str, *, within: float | None = None, timeout: float | None = None) -> Outcome:
        """Takes a task, once a majority agrees. A timeout alone does not withdraw the claim: ask again.

        With `within`, the node gives the claim up after so many seconds. So it does if the call is cancelled
        or times out before the answer is on its way. A crash of the node raises `OutcomeUnknown`, and
        withdraws nothing: `held` lists any grant.
        """
        if within is not None:
            request = proto.ClaimWithinRequest(task=task, within_us=within_us(within))
            return outcome_from(await self._ask("ClaimWithin", request, timeout, once=True))
        claim = partial(self._ask, "Claim", proto.TaskRequest(task=task))
        # A grant to a retired node counts for nothing.
        answer = repeated(claim, timeout, Retired)
        return outcome_from(await explained(self._connection, "claim", task, answer))

    async def claim_any(
        self, tasks: Iterable[str], *, within: float | None = None, timeout: float | None = None
    ) -> Choice:
        """Takes the first of `tasks` that is free, and no other. It is given up like a `claim` with `within`.

        If this node holds one of them already, that is the answer, so the call is safe to repeat.
        """
        if isinstance(tasks, str):
            raise TypeError("`tasks` is a list of names, not one str")
        request = proto.ClaimAnyRequest(tasks=list(tasks), within_us=within_us(within))
        return choice_from(await self._ask("ClaimAny", request, timeout, once=True))

    async def release(self, task: str, *, wait: bool = True, timeout: float | None = None) -> Outcome:
        """Gives a task back. After `OutcomeUnknown` or a timeout, `NotHolder` may mean that it worked.

        If `held` lists the task, the node saves the request and goes on with it after a restart, and without
        `wait` the answer is then `Saved`. For any other task the call needs a majority all the same.
        """
        answer = self._ask("Release", proto.TaskRequest(task=task, no_wait=not wait), timeout, once=True)
        return outcome_from(await explained(self._connection, "release", task, answer))

    async def complete(self, task: str, *, wait: bool = True, timeout: float | None = None) -> Outcome:
        """Finishes a task for good, and is saved like a `release`. After `OutcomeUnknown`, ask again."""
        answer = self._ask("Complete", proto.TaskRequest(task=task, no_wait=not wait), timeout, once=True)
        return outcome_from(await explained(self._connection, "complete", task, answer))

    async def held(self) -> list[Task]:
        """The tasks that this node's disk has been granted and has not been asked to end.

        It returns at once, and is no grant: a task may have been taken away unheard. Each is "unconfirmed"
        until a majority has answered this boot. A node that knows that it may be behind, or a copy, raises
        `CatchingUp`. So does one that has crashed during a claim, if it cannot learn the outcome in 2 s.
        """
        return tasks_from(await self._connection.call("HeldTasks", proto.Empty(), proto.Tasks))

    async def my_tasks(self, *, timeout: float | None = None) -> list[Task]:
        """The tasks that this node holds, once a majority has confirmed them."""
        answer = self._connection.call("MyTasks", proto.Empty(), proto.Tasks, timeout=timeout)
        return tasks_from(await explained(self._connection, "mine", "", answer))

    async def revoke(
        self, task: str, *, fence: int | None = None, reopen: bool = False, timeout: float | None = None
    ) -> RevokeOutcome:
        """Takes a task away from the node that has it, which believes otherwise until it is next in range.

        `fence` is required: the grant's fencing number, as `claims` gives it. Any other grant is left alone,
        so the call is safe to repeat. `reopen` frees a completed task too.
        """
        request = proto.RevokeRequest(task=task, fence=fence, reopen=reopen)
        answer = repeated(partial(self._ask, "Revoke", request), timeout)
        return revoke_outcome_from(await explained(self._connection, "revoke", task, answer))

    async def close_tasks(self, prefix: str, *, timeout: float | None = None) -> Done | StillHeld:
        """Has every node forget the tasks whose names begin with `prefix`, which must end in "/".

        Calls on those names then answer `Closed`, for good. A timeout does not withdraw the request.
        """
        request = proto.CloseTasksRequest(prefix=prefix)
        answer = repeated(partial(self._connection.call, "CloseTasks", request, proto.Outcome), timeout)
        return closing_from(await explained(self._connection, "close", prefix, answer))

    async def change_team(
        self,
        *,
        add: Mapping[str, str | None] | None = None,
        role: str | None = None,
        roles: Mapping[str, str] | None = None,
        disk_faults: int | None = None,
        timeout: float | None = None,
    ) -> None:
        """Adds nodes, changes roles, or sets how many lost disks claims survive.

        `add` gives each name its address, which only the unicast transport needs, and `role` is theirs.
        `roles` gives present nodes new ones. A timeout withdraws only a change with `roles`, and not once
        the team is voting on it.
        """
        nodes = [proto.Newcomer(name=name, address=address) for name, address in (add or {}).items()]
        request = partial(proto.ChangeTeamRequest, add=nodes, role=role, roles=roles, disk_faults=disk_faults)
        change = partial(self._connection.call_in_order, "ChangeTeam", request, proto.Empty)
        await explained(self._connection, "change", ", ".join(add or ()), repeated(change, timeout))

    async def retire(self, dead: str, *, force: bool = False, timeout: float | None = None) -> None:
        """Removes a dead node for good: frees its tasks and what it is owed, and shrinks the majority.

        Without `force`, a majority and all teammates in reach first listen for it for six seconds. If one
        hears it, or has only part of its records, this raises `Invalid`.
        """
        request = proto.RetireRequest(node=dead, force=force)
        answer = repeated(partial(self._connection.call, "Retire", request, proto.Empty), timeout)
        await explained(self._connection, "retire", dead, answer)

    async def claims(self) -> list[Task]:
        """Every task that this node has heard of. Returns at once, so it may be out of date."""
        return tasks_from(await self._connection.call("ListClaims", proto.Empty(), proto.Tasks))

    async def watch_claims(self) -> AsyncClaimWatch:
        """Gives every known task, and then each change. It waits out any restart of the node."""
        return await self._open(AsyncClaimWatch(self._connection))

    async def status(self) -> proto.Status:
        """The team, the links, what each peer is owed, and what is wrong."""
        return await self._connection.call("GetStatus", proto.Empty(), proto.Status)

    async def resume(self) -> bool:
        """Has a node with an empty or old disk send `latest` writes and answer reads, with no sound teammate.

        Returns whether it was waiting for one.
        """
        resume = partial(self._connection.call, "Resume", proto.Empty(), proto.Resumption)
        return (await repeated(resume, None)).was_waiting

    async def team_status(self) -> proto.TeamStatus:
        """What each node has last said of its links and backlogs. The team then sends news for a minute."""
        return await self._connection.call("GetTeamStatus", proto.Empty(), proto.TeamStatus)

    def save_floors(self) -> bytes:
        """The versions of `latest` values that this client has seen, for the application to store."""
        return self._floors.to_bytes()

    def restore_floors(self, saved: bytes) -> None:
        """Raises this client's floors to those of an earlier `save_floors`."""
        self._floors.restore(saved)

    def forget_floors(self, kind: str, prefix: str = "") -> None:
        """Drops the floors of a type's keys that start with `prefix`. Those keys may then regress.

        That frees their memory, and lets reads go on when a version that was seen is lost with a disk.
        """
        self._floors.forget(kind, prefix)

    async def close(self) -> None:
        """Closes the connection, and ends this client's subscriptions and watches."""
        for stream in list(self._streams):
            await stream.close()
        await self._connection.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _scan(self, kind: str, prefix: str, each_origin: bool, start: str) -> proto.Values:
        floors, unchecked = self._floors.of_page(kind, prefix, start)
        request = proto.ScanRequest(
            kind=kind, prefix=prefix, start=start or None, each_origin=each_origin, floors=floors
        )
        page = await self._connection.call("Scan", request, proto.Values)
        # The page ends where the floors that the node has checked do.
        if unchecked is not None and not (page.HasField("next") and page.next < unchecked):
            page.next = unchecked
            del page.records[sum(record.key < unchecked for record in page.records) :]
        self._apply_floors(page)
        return page

    async def _get(self, kind: str, each_origin: bool, key: str) -> proto.Values:
        floors = self._floors.of_key(kind, key)
        request = proto.GetRequest(kind=kind, key=key, each_origin=each_origin, floors=floors)
        values = await self._connection.call("Get", request, proto.Values)
        self._apply_floors(values)
        return values

    async def _read_key(self, kind: str, key: str, *, each_origin: bool) -> Values:
        _check_key(key)
        values = await self._get(kind, each_origin, key)
        fresh = [record for record in map(record_from, values.records) if not record.is_expired()]
        read = Values(fresh, values.in_step)
        read.level_with, read.conflicts = levels_from(values), conflicts_from(values)
        return read

    def _apply_floors(self, values: proto.Values) -> None:
        floors, deleted = self._floors, []
        for deletion in values.deletions:
            floors.note_deletion(deletion.id.kind, stored_key(deletion), deletion.id.origin, deletion.version)
        for index, value in enumerate(values.records):
            # A node on an old disk may lack the deletion of a prefix, of which it is shown no floor.
            if (
                value.policy == proto.POLICY_LATEST
                and not floors.lift(value.id.kind, value.key, value.id.origin, value.version)
                and value.version < floors.of_prefixes(value.id.kind, value.key)
            ):
                deleted.append(index)
        for index in reversed(deleted):
            del values.records[index]

    async def _ask(
        self,
        method: str,
        request: proto.TaskRequest | proto.ClaimWithinRequest | proto.ClaimAnyRequest | proto.RevokeRequest,
        timeout: float | None,
        *,
        once: bool,
    ) -> proto.Outcome:
        """Makes a call that carries its time, and again whenever a later one has overtaken it."""
        deadline, request.called_us = Deadline(timeout), request.called_us or now_us()
        call = partial(self._connection.call, method, request, proto.Outcome, once=once)
        while True:
            outcome = await call(timeout=deadline.left())
            if not outcome.HasField("overtaken_us"):
                return outcome
            if isinstance(request, proto.ClaimWithinRequest | proto.ClaimAnyRequest) and request.within_us:
                # The node counts it from `called_us`.
                request.within_us = max(request.within_us - (outcome.overtaken_us - request.called_us), 0)
            request.called_us = outcome.overtaken_us

    async def _open(self, stream: S) -> S:
        await stream._start()
        self._streams.add(stream)
        return stream
