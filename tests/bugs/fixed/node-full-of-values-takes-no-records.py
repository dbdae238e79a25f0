#!/usr/bin/env python3
"""`all` records arrive once links allow (P3), and mission-critical ones go before key ones.

A voter without a budget writes 6 MB of `latest` values, which fill a member of 4 MiB. Ten findings of 1 kB should still reach that member.
--large: the findings have 500 kB. --control: 1 MB of values.
"""
# Open variants: --large

import sys

from relays_lab import CONTROL, Team, until, verdict

a, b = Team("voter", "member:4 MiB").start()
got, values = b.follow("finding"), 10 if CONTROL else 60
for i in range(values):
    a.put("map", f"m{i}", 100_000)
until(lambda: len(b.keys("map")) == values, 20, 1)
for i in range(10):
    a.put("finding", f"f{i}", 500_000 if "--large" in sys.argv else 1000)
verdict(
    until(lambda: len(got) - got.count(None) == 10, 60, 1),
    f"the member has {len(got)} of 10 findings, and {len(b.keys('map'))} of {values} values",
)
