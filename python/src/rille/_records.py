"""Records, as applications give and get them."""

import enum
from collections.abc import Mapping
from types import MappingProxyType
from typing import NamedTuple

from . import _clock
from . import rille_pb2 as proto


class RecordId(NamedTuple):
    """A record's identity, which is never reused."""

    kind: str
    origin: str
    boot: int
    seq: int


class NewRecord(NamedTuple):
    """A record to save."""

    kind: str
    key: str
    payload: bytes


class Receipt(NamedTuple):
    """Proof of a saved write."""

    id: RecordId
    key: str
    version: int


class Confirmation(enum.Enum):
    """What became of a record. Only `RECEIVED` is true."""

    RECEIVED = enum.auto()
    """A node that the wait was for has fsynced it."""
    LOST = enum.auto()
    """It is lost, has been overtaken after a disk fault, or will not reach such a node."""
    UNKNOWN = enum.auto()
    """It may have arrived. It is time-sensitive and has expired, or the named node has been retired."""

    def __bool__(self) -> bool:
        return self is Confirmation.RECEIVED


class _Fields(NamedTuple):
    id: RecordId
    key: str
    version: int
    """Orders the values of a key: the highest wins. Zero for bulk `all` records."""
    payload: bytes
    expires: float | None
    """For a time-sensitive record: when it expires, by `time.clock_gettime(time.CLOCK_BOOTTIME)`."""


class Record(_Fields):
    """A record as applications get it."""

    follows_break = False
    """From a subscription: it is the first of its `all` stream after a fault of its origin's disk. Earlier
    ones may be lost, or may yet come late. A `Gap` says that too, and may come in place of this."""
    is_late = False
    """From a subscription: it is from before a disk fault, and later ones of its stream have been passed.
    Together with `follows_break`, it says that the node cannot tell which came first."""
    # The host's time in suspend when the node worked out `expires`.
    _suspended: float | None = None

    def _missed(self) -> float:
        return 0.0 if self._suspended is None else _clock.missed_since(self._suspended)

    def is_expired(self) -> bool:
        """Whether it has expired by now. It had not when the client handed it over."""
        return self.expires is not None and _clock.now() + self._missed() >= self.expires


class Gap(NamedTuple):
    """Records of an `all` or `none` stream, up to `place`, expired, were pruned or were lost with a disk."""

    place: RecordId


class Deletion(Gap):
    """A key of a `latest` type has no value below `version`, from any origin. `place` names who deleted it.

    It is a `Gap`, so a program that knows only records and gaps does not take it for a value.
    """

    key: str
    version: int
    is_prefix: bool = False
    """Whether every key that begins with `key` is meant. Their later values stay, and do not come again."""

    def removes(self, key: str, version: int) -> bool:
        """Whether it removes this version of a key."""
        return version < self.version and (key.startswith(self.key) if self.is_prefix else key == self.key)

    def __repr__(self) -> str:
        prefix = ", is_prefix=True" if self.is_prefix else ""
        return f"Deletion(place={self.place!r}, key={self.key!r}, version={self.version}{prefix})"


class _Read:
    """What a read says beside the two items that it unpacks into."""

    level_with: Mapping[str, float] = MappingProxyType({})
    """The node has each value and deletion of the type that these teammates had so many seconds before the
    read, or a later one. The most recent comes first. It is empty for a time-sensitive type."""
    conflicts: Mapping[str, Record | Deletion] = MappingProxyType({})
    """By key, the writes that are later than the winners, and lose because of a disk fault, a power cut or a
    wrong clock. Write such a key again to end that."""


class _Value(NamedTuple):
    record: Record | None
    """None if the key has no value, or it has expired or been deleted."""
    in_step: bool
    """Whether the node has been level with a peer, for this type, since it booted. It is false again while
    the node is known to lack a deletion, or a value that it has skipped or has awaited for 10 s."""


class Value(_Value, _Read):
    """The winning value of one key."""

    @property
    def conflict(self) -> Record | Deletion | None:
        """Its entry of `conflicts`."""
        return next(iter(self.conflicts.values()), None)


class _Values(NamedTuple):
    records: list[Record]
    in_step: bool


class Values(_Values, _Read):
    """Some current values, in order of key and then origin. Expired ones are left out."""


def levels_from(values: proto.Values) -> dict[str, float]:
    return {level.node: level.age_us / 1e6 for level in values.level_with}


def conflicts_from(values: proto.Values) -> dict[str, Record | Deletion]:
    writes = (
        record_from(each.record) if each.HasField("record") else deletion_from(each.deletion)
        for each in values.conflicts
    )
    return {write.key: write for write in writes if isinstance(write, Deletion) or not write.is_expired()}


# A named tuple's own constructor is a Python function that calls this, and takes twice as long.
new_tuple = tuple.__new__


def id_from(message: proto.RecordId) -> RecordId:
    return new_tuple(RecordId, (message.kind, message.origin, message.boot, message.seq))


def record_from(message: proto.Record) -> Record:
    expires = message.expires_us / 1e6 if message.HasField("expires_us") else None
    record = new_tuple(Record, (id_from(message.id), message.key, message.version, message.payload, expires))
    if expires is not None:
        record._suspended = _clock.suspended_by(message)
    return record


def deletion_from(message: proto.Deletion) -> Deletion:
    deletion = Deletion(id_from(message.id))
    deletion.key, deletion.version, deletion.is_prefix = message.key, message.version, message.is_prefix
    return deletion


def bulk_record_from(place: RecordId, message: proto.Record) -> Record:
    """The same at half the cost, for a bulk `all` record: its identity is its place, and it never expires."""
    return new_tuple(Record, (place, message.key, 0, message.payload, None))
