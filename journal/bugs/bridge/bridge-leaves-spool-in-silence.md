# A spool was left behind in silence

**Found by** reading. No release has a spool.

**How it showed.** A node got an empty disk at another path, and the bridge could not read its key. Its 20 spooled notes were never saved, and nothing was logged.

**Cause.** Two histories look the same. In one the node has moved. In the other, a node of the same name in another team on this host has stopped, and this one is new.
Both show an empty log, no key and an idle spool. Taking the spool is right in the first, and gives one team's messages to another in the second.

**Fix.** The bridge keeps the spool, and at each start names it and the step that takes it over.

**Cost.** An operator has to decide.

**Test.** `bridge-leaves-spool-in-silence`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted. It follows the logged step.
