# Snapshots of claims jammed a connected team

This is the second form in [`bug-claims-fill-budget-retire-hangs.md`](bug-claims-fill-budget-retire-hangs.md), and has the same fix.
