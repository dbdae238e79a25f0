"""One module for each group of promises. `promises.md` says what each check covers."""

from ..history import Finding, History
from . import (
    breaks,
    claims,
    deletions,
    disks,
    endings,
    features,
    latest,
    order,
    reads,
    revisions,
    service,
    timing,
)


def check(history: History, *, deadline: bool) -> list[Finding]:
    """`deadline` adds P6 and the waits that must beat an expiry, which only an unloaded machine can judge."""
    checks = [
        service.check,
        disks.check,
        order.check,
        breaks.check,
        latest.check,
        reads.check,
        deletions.check,
        timing.check_expiry,
        claims.check,
        endings.check,
        features.check,
        revisions.check,
    ]
    if deadline:
        checks.append(timing.check_deadline)
    return [finding for each in checks for finding in each(history)]
