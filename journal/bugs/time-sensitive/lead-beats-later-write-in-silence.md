# A version's lead let an earlier write win in silence

**How it showed.** A node wrote a brief key within 4 s of a power cut, and beat a teammate's later write. Or a sleeper's later write lost in a team that followed a fast clock. No read said so.

**Cause.** Reads looked for conflicts only between epochs.

**Fix.** They [compare the values' ages too](../../late-losers.md). The checker allows no lead after a power cut any more.

**Tests.** `crates/core/tests/calls/leads.rs`. Its four tests of reports failed before, and two guard against needless ones.
