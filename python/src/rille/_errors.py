"""Why a call failed."""


class Error(Exception):
    """A failed call. Except after `OutcomeUnknown`, a failed write has changed nothing."""


class Invalid(Error):
    """The call can never work as it stands."""


class TooLarge(Error):
    """A record, key or name is past a limit."""


class OverRate(Error):
    """A time-sensitive type's rate budget is spent, or the node has too many connections or large calls."""


class DiskFull(Error):
    """The disk or its budget has no room for this class."""


class CatchingUp(Error):
    """The node runs, but its disk is behind what its peers or this client have seen. Try again later."""


class Retired(Error):
    """The team has retired this node."""


class NodeDown(Error):
    """The node could not be reached for as long as the client's patience lasted."""


class OutcomeUnknown(Error):
    """The call may or may not have taken effect: its node went away, or a command has had no reply."""


class NotRun(OutcomeUnknown):
    """A command without a reply has certainly not been handed over, and never will be."""


class Overtaken(Error):
    """A later call has come first. The client sends this one again, so applications never see it."""


# By gRPC's status codes, as the `.proto` lists them.
REFUSALS: dict[int, type[Error]] = {
    3: Invalid,  # INVALID_ARGUMENT
    6: Overtaken,  # ALREADY_EXISTS
    7: Retired,  # PERMISSION_DENIED
    8: OverRate,  # RESOURCE_EXHAUSTED
    9: DiskFull,  # FAILED_PRECONDITION
    10: CatchingUp,  # ABORTED
    11: TooLarge,  # OUT_OF_RANGE
    12: Invalid,  # UNIMPLEMENTED
    15: OutcomeUnknown,  # DATA_LOSS
}
