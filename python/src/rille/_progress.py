"""What a client remembers so that nothing repeats or regresses: tokens and floors.

Both are stored as a tag, which names the content and the format's version, and then a protobuf message. The
Rust client uses the same bytes.
"""

import math
import os
import threading
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import islice, takewhile
from typing import TypeVar

from google.protobuf.message import DecodeError, Message
from sortedcontainers import SortedList

from . import rille_pb2 as proto
from ._errors import Invalid
from ._records import Deletion, RecordId

# The most keys whose floors one request carries, so that requests stay small however much a client has seen.
KEYS_IN_REQUEST = 1024

# Follows a deleted prefix in its receipt and in saved floors. No key can contain it.
_ANY_REST = "\0…"

_TOKEN_TAG = b"RT1"
_FLOORS_TAG = b"RF1"

# Guards all floors. A fork waits for it, since the child would lack the thread that has it.
_lock = threading.RLock()
os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release)

M = TypeVar("M", bound=Message)


def _decode(saved: bytes, tag: bytes, kind: type[M], name: str) -> M:
    problem = f"these bytes are not {name} saved by this version of Rille"
    if not saved.startswith(tag):
        raise Invalid(problem)
    try:
        return kind.FromString(saved[len(tag) :])
    except DecodeError as error:
        raise Invalid(problem) from error


def token_from_bytes(saved: bytes) -> proto.Token:
    return _decode(saved, _TOKEN_TAG, proto.Token, "a token")


class Token:
    """How far a subscriber has read."""

    def __init__(self, start: proto.Token) -> None:
        self._marks = {(mark.kind, mark.origin, mark.boot): (mark.seq, mark.version) for mark in start.marks}

    def advance(self, place: RecordId, replaces: Sequence[int], version: int) -> None:
        """Moves past an event, by the rule in the `.proto`. A signal's exception leaves it where it was."""
        kind, origin, boot, seq = place
        marks, stream = self._marks, (kind, origin, boot)
        # Asking an empty protobuf list for its items costs more than all the rest.
        if replaces:
            marks = marks.copy()
            for replaced in replaces:
                marks.pop((kind, origin, replaced), None)
        _, highest = marks.get(stream, (0, 0))
        marks[stream], self._marks = (seq, version if version > highest else highest), marks

    def message(self) -> proto.Token:
        return proto.Token(
            marks=[
                proto.Mark(kind=kind, origin=origin, boot=boot, seq=seq, version=version)
                for (kind, origin, boot), (seq, version) in sorted(self._marks.items())
            ]
        )

    def to_bytes(self) -> bytes:
        return _TOKEN_TAG + self.message().SerializeToString()


def refined(version: int) -> int:
    """Today's number for a version's time. Releases up to 0.5.0 gave lower ones."""
    first = 1 << 52
    return first + (version << 10) if 0 < version < first else version


def stored_key(deletion: Deletion | proto.Deletion) -> str:
    """Its key, or the one that stands for its prefix."""
    return deletion.key + _ANY_REST if deletion.is_prefix else deletion.key


class Floors:
    """The highest version seen of `latest` values, for each type, key and origin.

    Threads may share it, and a signal handler may use it in the middle of any method.
    """

    def __init__(self) -> None:
        # By type, origin and key: a few large tables take far less memory than a small one for each key.
        self._versions: defaultdict[str, defaultdict[str, dict[str, int]]] = defaultdict(
            lambda: defaultdict(dict)
        )
        # By type and key, the highest deletion seen, which is a floor for every origin.
        self._deletions: defaultdict[str, dict[str, int]] = defaultdict(dict)
        # The same for prefixes, by their lengths. Each takes the place of the lower floors under it.
        self._prefixes: dict[str, dict[int, dict[str, int]]] = {}
        self._sorted: defaultdict[str, SortedList[str]] = defaultdict(SortedList)
        # Keys that `_sorted` may lack. Sorting costs more than all the rest, and a writer never needs it.
        self._unsorted: defaultdict[str, list[str]] = defaultdict(list)

    def lift(self, kind: str, key: str, origin: str, version: int) -> bool:
        """Notes a version. Returns False if it is below the floor."""
        with _lock:
            if version < self._deletions[kind].get(key, 0):
                return False
            if kind in self._prefixes and version < self.of_prefixes(kind, key):
                return False
            versions = self._versions[kind][origin]
            if key not in versions:
                self._unsorted[kind].append(key)
            # Python runs handlers only at calls and loops, so none comes between these lines.
            if key in versions and version < versions[key]:
                return False
            versions[key] = version
            return True

    def note_deletion(self, kind: str, key: str, origin: str, version: int) -> None:
        """`key` may stand for a prefix."""
        if not key.endswith(_ANY_REST):
            self.lift(kind, key, origin, version)
        self._bar(kind, key, version)

    def _bar(self, kind: str, key: str, version: int) -> None:
        first = key.removesuffix(_ANY_REST)
        with _lock:
            if version <= self.of_prefixes(kind, first):
                return
            if first == key:
                self._deletions[kind][key] = max(version, self._deletions[kind].get(key, 0))
                return
            self._prefixes.setdefault(kind, {}).setdefault(len(first), {})[first] = version
            self._drop(kind, first, below=version)

    def of_prefixes(self, kind: str, key: str) -> int:
        """The highest deletion seen of a key's prefixes, or zero."""
        with _lock:
            lengths = [*self._prefixes.get(kind, {}).items()]
            return max((prefixes.get(key[:length], 0) for length, prefixes in lengths), default=0)

    def highest_under(self, kind: str, prefix: str) -> int:
        """What the deletion of a prefix must beat."""
        with _lock:
            keys = [prefix, *self._with_prefix(kind, prefix, ""), *self._prefixes_under(kind, prefix)]
            return max(self.highest(kind, key) for key in keys)

    def has_any(self, kind: str) -> bool:
        with _lock:
            return bool(self._versions[kind]) or kind in self._prefixes

    def highest(self, kind: str, key: str) -> int:
        """The highest version of a key from any origin, or zero."""
        with _lock:
            highest = self.of_prefixes(kind, key) if kind in self._prefixes else 0
            for versions in [*self._versions[kind].values()]:
                highest = max(highest, versions.get(key, 0))
        return highest

    def lacks(self, kind: str, origin: str, keys: Iterable[str]) -> list[str]:
        """Those of `keys` that have no floor for an origin."""
        with _lock:
            versions = self._versions[kind][origin]
            return [key for key in keys if key not in versions]

    def above(self, kind: str, key: str, version: int) -> list[tuple[str, int]]:
        """The origins whose floors of a key are above a version, each with its floor."""
        with _lock:
            origins = [*self._versions[kind].items()]
            return [(origin, floor) for origin, keys in origins if (floor := keys.get(key, 0)) > version]

    def of_key(self, kind: str, key: str) -> list[proto.Floor]:
        with _lock:
            return self._messages(kind, [key])

    def of_page(
        self, kind: str, prefix: str, start: str, most: int = KEYS_IN_REQUEST
    ) -> tuple[list[proto.Floor], str | None]:
        """The floors of the first `most` keys from `start` that have `prefix`, and the first key left out."""
        with _lock:
            keys = list(islice(self._with_prefix(kind, prefix, start), most + 1))
            unchecked = keys.pop() if len(keys) > most else None
            return self._messages(kind, keys), unchecked

    def forget(self, kind: str, prefix: str) -> None:
        with _lock:
            self._drop(kind, prefix, below=math.inf)

    def _drop(self, kind: str, prefix: str, *, below: float) -> None:
        """Drops the floors under a prefix that are below a version."""
        tables = [self._deletions[kind], *self._versions[kind].values()]
        for key in list(self._with_prefix(kind, prefix, "")):
            for versions in tables:
                if versions.get(key, below) < below:
                    versions.pop(key, None)
            if not any(key in versions for versions in [*self._versions[kind].values()]):
                self._sorted[kind].discard(key)
        for longer in self._prefixes_under(kind, prefix):
            if (prefixes := self._prefixes[kind][len(longer)]).get(longer, below) < below:
                prefixes.pop(longer, None)

    def _prefixes_under(self, kind: str, prefix: str) -> list[str]:
        lengths = [*self._prefixes.get(kind, {}).items()]
        longer = (key for length, keys in lengths if length > len(prefix) for key in [*keys])
        itself = (prefix for _, keys in lengths if prefix in keys)
        return [*itself, *(key for key in longer if key.startswith(prefix))]

    def to_bytes(self) -> bytes:
        with _lock:
            floors = [
                floor for kind in [*self._versions] for floor in self._messages(kind, [*self._keys(kind)])
            ]
            deletions = [
                proto.Floor(kind=kind, key=key, version=version)
                for kind, keys in [*self._deletions.items()]
                for key, version in sorted(keys.items())
            ]
            deletions += [
                proto.Floor(kind=kind, key=prefix + _ANY_REST, version=version)
                for kind, lengths in [*self._prefixes.items()]
                for prefix, version in sorted(
                    each for keys in [*lengths.values()] for each in [*keys.items()]
                )
            ]
        return _FLOORS_TAG + proto.Floors(floors=floors, deletions=deletions).SerializeToString()

    def restore(self, saved: bytes) -> None:
        stored = _decode(saved, _FLOORS_TAG, proto.Floors, "a set of floors")
        for floor in stored.floors:
            self.lift(floor.kind, floor.key, floor.origin, floor.version)
        for floor in stored.deletions:
            self._bar(floor.kind, floor.key, floor.version)

    def _keys(self, kind: str) -> "SortedList[str]":
        keys = self._sorted[kind]
        keys.update({key for key in self._unsorted.pop(kind, ()) if key not in keys})
        return keys

    def _with_prefix(self, kind: str, prefix: str, start: str) -> Iterable[str]:
        # Python orders strings by code point, which is the order of their UTF-8 bytes that the node uses.
        return takewhile(lambda key: key.startswith(prefix), self._keys(kind).irange(max(prefix, start)))

    def _messages(self, kind: str, keys: Iterable[str]) -> list[proto.Floor]:
        return [
            proto.Floor(kind=kind, key=key, origin=origin, version=versions[key])
            for key in keys
            for origin, versions in [*self._versions[kind].items()]
            if key in versions
        ]


class Given:
    """The `latest` records that one subscription has handed over. Its node repeats them after a fault."""

    # Fewer entries than this are not worth a pruning.
    _FEW = 1024

    def __init__(self, floors: Floors) -> None:
        self._floors = floors
        # By type and whether they are deletions, origin and key: a record's version, boot and sequence.
        self._records: defaultdict[tuple[str, bool], defaultdict[str, dict[str, int]]] = defaultdict(
            lambda: defaultdict(dict)
        )
        self._adds_until_pruning = self._FEW

    def is_news(self, record: RecordId, key: str, version: int, *, is_deletion: bool = False) -> bool:
        """Notes a record. Returns False if it is the last that was noted of its key and origin."""
        kind, origin, boot, seq = record
        keys, new = self._records[kind, is_deletion][origin], version << 128 | boot << 64 | seq
        if (last := keys.get(key)) == new:
            return False
        if is_deletion:
            # The values that survive it are due again.
            for values in self._records[kind, False].values():
                values.pop(key, None)
        else:
            # So are the deletions that remove this value.
            for deletions in self._records[kind, True].values():
                if deletions.get(key, -1) >> 128 >= version:
                    del deletions[key]
        keys[key] = new
        if last is None:
            self._adds_until_pruning -= 1
            if self._adds_until_pruning < 0:
                self._prune()
        return True

    def _prune(self) -> None:
        """Drops the keys whose floors have been forgotten."""
        self._adds_until_pruning = self._FEW
        for (kind, _), origins in self._records.items():
            for origin, keys in origins.items():
                for key in self._floors.lacks(kind, origin, keys):
                    del keys[key]
                self._adds_until_pruning += len(keys)
