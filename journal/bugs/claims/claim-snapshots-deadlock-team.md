# Snapshots of claims jammed a connected team

This is the second form in [`bug-claims-fill-budget-retire-hangs.md`](../teams/claims-fill-budget-retire-hangs.md), and has the same fix.

Rerun on real processes: eight nodes with budgets of 4 MiB and 3,200 tasks of 150 bytes. After one replaced disk all voted, and a claim
and a finding went through. With names of 250 bytes the table itself [outgrew the budget](../teams/tasks-on-full-nodes-jam-retire.md) before any disk was replaced.
