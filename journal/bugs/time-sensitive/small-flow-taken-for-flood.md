# In a large team, a small flow was refused beside a flood

**Found by** the swarm, in seed 26002466. No released version had it.

**How it showed.** Among 28 nodes whose frames were damaged now and then, nine tiny values a second got `OverRate`, while a flood of lower priority ran.

**Cause.** A flow whose records collide is taken for a flood if it needs over half of a node's equal share of the air. Among 28 nodes that is under 1%.

**Fix.** It must also need over 3%, which is that figure for eight nodes. Smaller teams are unchanged.

**Test.** `crates/sim/tests/regressions/everything-26002466.toml`.
