"""A write's request, and the receipts in its answer."""

import time
from collections.abc import Iterable

from . import rille_pb2 as proto
from ._errors import Invalid
from ._progress import Floors
from ._records import Receipt, RecordId, new_tuple

Payload = bytes | bytearray | memoryview
_BUFFERS = (bytes, bytearray, memoryview)


def now_us() -> int:
    """The time that a request gives for its call."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


class Write:
    """One batch of records (type, key, payload)."""

    def __init__(self, records: Iterable[tuple[str, str, Payload]], floors: Floors) -> None:
        self._called_us = now_us()
        self._floors = floors
        self._kinds: list[str] = []
        self._keys: list[str] = []
        self._payloads: list[bytes] = []
        for kind, key, payload in records:
            # Protobuf would take None for an empty value, and save it.
            if not (isinstance(key, str) and isinstance(payload, _BUFFERS)):
                given = f"{type(key).__name__} and {type(payload).__name__}"
                raise TypeError(f"a key is a str, and a payload is bytes such as text.encode(), not {given}")
            self._kinds.append(kind)
            self._keys.append(key)
            self._payloads.append(payload if type(payload) is bytes else bytes(payload))

    def request(self, sent_us: int | None) -> bytes:
        """A group costs as much as several single records, so it is kept for batches of one type."""
        request = proto.WriteRequest(called_us=self._called_us, sent_us=sent_us, group_receipts=True)
        kinds, keys, payloads = self._kinds, self._keys, self._payloads
        if len(kinds) > 1 and len(set(kinds)) == 1:
            return b"".join([request.SerializeToString(), *self._group_head(), *payloads])
        for kind, key, payload in zip(kinds, keys, payloads, strict=True):
            request.records.add(kind=kind, key=key, payload=payload, after=self._floors.highest(kind, key))
        return request.SerializeToString()

    def receipts(self, reply: proto.WriteReply) -> list[Receipt]:
        """Also lifts the floors."""
        receipts: list[Receipt] = []
        # A slice is a list, which is quicker to go through than protobuf's own sequence.
        for group in reply.groups[:]:
            kind, origin, boot, versions = group.kind, group.origin, group.boot, group.versions[:]
            keys = self._keys[len(receipts) : len(receipts) + len(versions)]
            receipts += [
                new_tuple(Receipt, (new_tuple(RecordId, (kind, origin, boot, seq)), key, version))
                for seq, key, version in zip(group.seqs[:], keys, versions, strict=True)
            ]
            if group.policy == proto.POLICY_LATEST:
                for key, version in zip(keys, versions, strict=True):
                    self._floors.lift(kind, key, origin, version)
        if self._keys and not receipts:
            raise Invalid("the node is older than this client; upgrade it")
        return receipts

    def _group_head(self) -> list[bytes]:
        """The batch as a group, up to its payloads. Protobuf would copy those three times."""
        kind, keys, sizes = self._kinds[0], self._keys, list(map(len, self._payloads))
        afters = [self._floors.highest(kind, key) for key in keys] if self._floors.has_any(kind) else None
        group = proto.RecordGroup(kind=kind, sizes=sizes, keys=keys if any(keys) else None, afters=afters)
        head = group.SerializeToString() + _field_head(group.PAYLOADS_FIELD_NUMBER, sum(sizes))
        return [_field_head(proto.WriteRequest.GROUPS_FIELD_NUMBER, len(head) + sum(sizes)), head]


def _field_head(number: int, size: int) -> bytes:
    """What precedes the `size` bytes of a protobuf field whose number is below 16: its tag, and a varint."""
    head = [number << 3 | 2]
    while size > 0x7F:
        head.append(size & 0x7F | 0x80)
        size >>= 7
    head.append(size)
    return bytes(head)
