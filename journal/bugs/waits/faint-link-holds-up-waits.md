# A faint link held up waits, and kept bytes owed

**Found by** a model tester's record check. Twelve of its teams still owed bytes after 75 to 100 s, though nothing was missing.

**How it showed.** In a line of three with perfect links, the ends also heard a tenth of each other's frames. Waits for the far end took up to a minute or more, with and without broadcast.

**Cause.** A neighbour speaks for itself, so the node neither asked others for its acknowledgement nor took their word. Its own summaries hardly ever arrived.

**Fix.** A neighbour whose link is faint in either direction counts as far for that. Carrying only the probes, which was tried first, left 27 s.

**Cost.** While a faint neighbour owes an acknowledgement, one question and one answer every 2 s.

**Tests.** `a_faint_link_beside_good_ones_holds_up_no_wait_and_leaves_nothing_owed` demands 8 s, and had waits of over 60 s without the fix. The script of this name held in ten runs of ten.
