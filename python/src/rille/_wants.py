"""Values that the team is asked to send first."""

from collections import deque
from collections.abc import Iterable

from google.protobuf.message import Message

from . import rille_pb2 as proto
from ._connection import Connection
from ._progress import KEYS_IN_REQUEST, Floors, stored_key
from ._records import Deletion, Record, deletion_from, record_from
from ._streams import ResumingStream


def _texts(what: str, given: str | Iterable[str]) -> list[str]:
    texts = list(given) if isinstance(given, Iterable) and not isinstance(given, str | bytes) else [given]
    for text in texts:
        if not isinstance(text, str):
            raise TypeError(f"a {what} is a str, not {type(text).__name__}")
    return texts


class AsyncWant(ResumingStream[Record | Deletion]):
    """An open want: an asynchronous iterator of the values that the node holds, and then of each change."""

    _method = "Want"

    def __init__(
        self,
        connection: Connection,
        floors: Floors,
        kind: str,
        keys: str | Iterable[str],
        prefixes: str | Iterable[str],
    ) -> None:
        self._kind, self._keys, self._prefixes = kind, _texts("key", keys), _texts("prefix", prefixes)
        super().__init__(connection, finite=False)
        self._floors = floors
        self._received: deque[Record | Deletion] = deque()
        # The version and origin that each key was last given with. A node that restarts sends them again.
        self._given: dict[str, tuple[int, str, type]] = {}
        self._noted_since_pruning = 0

    def next_received(self) -> Record | Deletion | None:
        """The next value or deletion if it has already arrived."""
        self._refuse_child()
        while self._received:
            change = self._received[0]
            is_news = self._note(change)
            del self._received[0]
            if is_news:
                return change
        return None

    def _note(self, change: Record | Deletion) -> bool:
        """Returns whether it is news. A signal's exception leaves it so."""
        origin = (change.place if isinstance(change, Deletion) else change.id).origin
        kind, key, version = self._kind, change.key, change.version
        given = (version, origin, type(change))
        if isinstance(change, Deletion) and change.is_prefix:
            self._floors.note_deletion(kind, key := stored_key(change), origin, version)
            if self._given.get(key) == given:
                return False
            self._prune()
        else:
            if self._floors.highest(kind, key) > version:
                return False
            if not self._floors.lift(kind, key, origin, version) or self._given.get(key) == given:
                return False
            if isinstance(change, Deletion):
                self._floors.note_deletion(kind, key, origin, version)
        self._noted_since_pruning += 1
        self._given[key] = given
        return True

    def _prune(self) -> None:
        """Now and then forgets what the floors keep from being given again anyway."""
        if self._noted_since_pruning * 2 >= len(self._given):
            given, highest = self._given.items(), self._floors.highest
            self._given = {key: rank for key, rank in given if highest(self._kind, key) <= rank[0]}
            self._noted_since_pruning = 0

    def _request(self) -> Message:
        # A bounded share of the floors: `next_received` applies all of them.
        floors = [floor for key in self._keys for floor in self._floors.of_key(self._kind, key)]
        for prefix in self._prefixes:
            floors += self._floors.of_page(self._kind, prefix, "", KEYS_IN_REQUEST // len(self._prefixes))[0]
        return proto.WantRequest(kind=self._kind, keys=self._keys, prefixes=self._prefixes, floors=floors)

    def _take(self, message: bytes) -> None:
        values = proto.Values.FromString(message)
        self._received.extend([*map(record_from, values.records), *map(deletion_from, values.deletions)])
