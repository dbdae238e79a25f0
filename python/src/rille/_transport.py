"""The two ways of waiting for a node. All else is written once, as coroutines over a `Transport`."""

from contextlib import ExitStack
from pathlib import Path
from typing import Protocol

from google.protobuf.message import Message

LATE = "the node has not answered in time"
CLOSED = "the client was closed"


class Stream(Protocol):
    """The messages of a streaming call."""

    reads: int
    """How often `read` has taken a message or the end. A signal's exception can lose that on its way."""

    async def read(self, timeout: float | None) -> bytes | None:
        """The next message, or None at the end. A timeout or a cancellation loses nothing."""

    def tell(self, method: str, request: bytes) -> None:
        """Makes a small call beside this one, whose outcome does not matter."""

    def close(self) -> None: ...


class Transport(Protocol):
    """Connects when a call needs it. A call fails with the node's refusal, `Broken` or `TimeoutError`."""

    def __init__(self, node: Path) -> None: ...

    async def call(self, method: str, request: bytes, timeout: float | None) -> bytes: ...

    def stream(self, method: str, request: Message, owner: ExitStack | None = None) -> Stream:
        """Starts a streaming call. `owner` closes it, even if a signal interrupts the start."""

    async def sleep(self, seconds: float) -> None: ...

    def close(self) -> None: ...
