"""One module for each group of promises. `promises.md` says what each check covers."""

from ..history import Finding, History
from . import claims, deletions, disks, features, latest, order, service, timing


def check(history: History, *, deadline: bool) -> list[Finding]:
    """`deadline` adds P6 and the waits that must beat an expiry, which only an unloaded machine can judge."""
    checks = [
        service.check,
        disks.check,
        order.check,
        latest.check,
        deletions.check,
        timing.check_expiry,
        claims.check,
        features.check,
    ]
    if deadline:
        checks.append(timing.check_deadline)
    return [finding for each in checks for finding in each(history)]
