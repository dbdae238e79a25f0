"""The client of a Rille node: `Client` blocks, and `AsyncClient` is for asyncio.

    with rille.Client("rover-1") as client:
        client.write("finding", "skylight-4", b"basalt, 12 m wide")
        for event in client.subscribe(["finding"]):
            print(event)

Both reconnect after the node restarts, keep `latest` values from regressing, check expiry as they hand a
record over, and never repeat a write that may have been saved.
"""

from ._blocking import ClaimWatch, Client, Requests, Scan, Subscription, Want
from ._client import AsyncClient
from ._commands import AsyncRequests, Reply, Request
from ._errors import (
    CatchingUp,
    DiskFull,
    Error,
    Invalid,
    NodeDown,
    NotRun,
    OutcomeUnknown,
    OverRate,
    Retired,
    TooLarge,
)
from ._records import Confirmation, Deletion, Gap, NewRecord, Receipt, Record, RecordId, Value, Values
from ._scan import AsyncScan
from ._streams import AsyncClaimWatch, AsyncSubscription
from ._tasks import (
    AlreadyCompleted,
    Choice,
    Closed,
    Done,
    GivenUp,
    Granted,
    NoneFree,
    NotHolder,
    Outcome,
    Picked,
    Refused,
    Revoked,
    RevokeOutcome,
    Saved,
    StillHeld,
    Task,
)
from ._wants import AsyncWant
from .rille_pb2 import Peer, Status, Transfer, Waiting

__all__ = [
    "AlreadyCompleted",
    "AsyncClaimWatch",
    "AsyncClient",
    "AsyncRequests",
    "AsyncScan",
    "AsyncSubscription",
    "AsyncWant",
    "CatchingUp",
    "Choice",
    "ClaimWatch",
    "Client",
    "Closed",
    "Confirmation",
    "Deletion",
    "DiskFull",
    "Done",
    "Error",
    "Gap",
    "GivenUp",
    "Granted",
    "Invalid",
    "NewRecord",
    "NodeDown",
    "NoneFree",
    "NotHolder",
    "NotRun",
    "Outcome",
    "OutcomeUnknown",
    "OverRate",
    "Peer",
    "Picked",
    "Receipt",
    "Record",
    "RecordId",
    "Refused",
    "Reply",
    "Request",
    "Requests",
    "Retired",
    "RevokeOutcome",
    "Revoked",
    "Saved",
    "Scan",
    "Status",
    "StillHeld",
    "Subscription",
    "Task",
    "TooLarge",
    "Transfer",
    "Value",
    "Values",
    "Waiting",
    "Want",
]
