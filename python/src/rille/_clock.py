"""The clock that a node and its clients share, in seconds."""

import time

from . import rille_pb2 as proto

# Less than this is the error of reading the time in suspend.
_LEAST_SUSPEND = 0.01
# A kernel that counts suspends in these may count each too short by as much.
_COARSEST_TICK = 1.0


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def suspended() -> float:
    """The host's time in suspend. A delay between two reads only makes it too small, so it has two tries."""
    return max(
        now() - time.clock_gettime(time.CLOCK_MONOTONIC), now() - time.clock_gettime(time.CLOCK_MONOTONIC)
    )


def suspended_by(message: proto.Record | proto.Command | proto.CommandReply) -> float:
    """What a message of the node says of that. Up to version 0.7.0 it says nothing."""
    return message.suspended_us / 1e6 if message.HasField("suspended_us") else suspended()


def missed_since(then: float) -> float:
    """The most that `now` can have missed of however many suspends, since `suspended` gave `then`."""
    counted = suspended() - then
    return 0.0 if counted < _LEAST_SUSPEND else max(counted, _COARSEST_TICK)


def earliest(micros: int, message: proto.Command | proto.CommandReply) -> float:
    """From when on a time in a message of the node may have come."""
    return micros / 1e6 - missed_since(suspended_by(message))
