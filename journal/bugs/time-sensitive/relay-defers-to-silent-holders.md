# One lost frame stopped a relayed stream for good

**Found by** a model tester's record check.

**How it showed.** Three nodes behind one relay had 21, 192 and 92 of 310 alerts after a minute of perfect links, with no gap. `latest` values stayed old in the same way.

**Cause.** A relay sent a part only if fewer than two holders ranked before it, and nothing ended that. It counted holders with no hops left, and holders of only a record's first part.

**Fix.** The rank counts neither. Holders can be silent for reasons that no other node sees, such as another `hops` in their team file, so that alone was not enough.
A neighbour whose frontier has stood still for a second is *neglected*, and every holder then serves it up to the parts that were there when it moved again. That also covers a faint link, which the origin leaves to relays that had taken the listener to be in its reach.

A timeout on each part's age was dropped on paper: every old backlog would have come from all holders at once.

**Cost.** Further copies for a neglected node, within the relays' share of the air.

**Tests.** The last two of `urgent/air/relays.rs`, `hops-stop-alerts-after-lost-frame.py` and `one-lost-frame-stops-relayed-alerts.py`.
