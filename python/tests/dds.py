"""A ROS program's publishers and subscribers, on either of the DDS implementations that ROS 2 ships."""

import enum
import itertools
import subprocess
from pathlib import Path
from typing import Any, Protocol

from cyclonedds import qos as cyclone
from cyclonedds.domain import DomainParticipant
from cyclonedds.idl import IdlStruct
from cyclonedds.pub import DataWriter
from cyclonedds.sub import DataReader
from cyclonedds.topic import Topic


class Qos(enum.Enum):
    """All but `SENSOR` are reliable and keep every message."""

    SENSOR = cyclone.Qos(cyclone.Policy.Reliability.BestEffort)
    RELIABLE = cyclone.Qos(cyclone.Policy.Reliability.Reliable(10**10), cyclone.Policy.History.KeepAll)
    LATCHED = RELIABLE + cyclone.Qos(cyclone.Policy.Durability.TransientLocal)


class Endpoint(Protocol):
    """A publisher or a subscriber."""

    def write(self, message: IdlStruct) -> None: ...

    def take(self) -> list[Any]: ...

    def matched(self) -> int: ...

    def close(self) -> None: ...


class Program(Protocol):
    lease: float
    """The seconds of silence after which others give it up."""

    def open(self, role: str, topic: str, message: type[IdlStruct], qos: Qos) -> Endpoint:
        """`role` is "publisher" or "subscriber", and `topic` a name in DDS."""


class Cyclone:
    lease = 10.0

    def __init__(self, domain: int) -> None:
        self._participant = DomainParticipant(domain)

    def open(self, role: str, topic: str, message: type[IdlStruct], qos: Qos) -> Endpoint:
        kind = DataWriter if role == "publisher" else DataReader
        return _CycloneEndpoint(kind(self._participant, Topic(self._participant, topic, message), qos.value))


class _CycloneEndpoint:
    def __init__(self, entity: DataWriter[Any] | DataReader[Any]) -> None:
        self._entity: Any = entity

    def write(self, message: IdlStruct) -> None:
        self._entity.write(message)

    def take(self) -> list[Any]:
        return [sample for sample in self._entity.take(1000) if isinstance(sample, IdlStruct)]

    def matched(self) -> int:
        if isinstance(self._entity, DataWriter):
            return len(self._entity.get_matched_subscriptions())
        return len(self._entity.get_matched_publications())

    def close(self) -> None:
        del self._entity


class FastDds:
    """Drives `peer`, which is built from `fast_dds_peer.cc`."""

    lease = 20.0

    def __init__(self, peer: Path, domain: int) -> None:
        pipe = subprocess.PIPE
        self._peer = subprocess.Popen([peer, str(domain)], stdin=pipe, stdout=pipe, text=True)
        self._numbers = itertools.count()

    def ask(self, *words: object) -> str:
        assert self._peer.stdin and self._peer.stdout
        print(*words, file=self._peer.stdin, flush=True)
        answer: str = self._peer.stdout.readline()
        assert answer, "the Fast DDS program has ended"
        return answer

    def open(self, role: str, topic: str, message: type[IdlStruct], qos: Qos) -> Endpoint:
        number = next(self._numbers)
        self.ask(role, number, topic, message.__idl_typename__, qos.name)
        return _FastDdsEndpoint(self, number, message)


class _FastDdsEndpoint:
    def __init__(self, program: FastDds, number: int, message: type[IdlStruct]) -> None:
        self._program, self._number, self._message = program, number, message

    def write(self, message: IdlStruct) -> None:
        self._program.ask("write", self._number, message.serialize().hex())

    def take(self) -> list[Any]:
        messages = self._program.ask("take", self._number).split()
        return [self._message.deserialize(bytes.fromhex(message)) for message in messages]

    def matched(self) -> int:
        return int(self._program.ask("matched", self._number))

    def close(self) -> None:
        self._program.ask("close", self._number)
