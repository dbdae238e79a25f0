# A timer took a broken history for a new publisher's

**Found by** reading, and by an independent check of [the marks](bridge-crowded-history-saved-twice.md).

**How it showed.** A restarted bridge lacked the marks of a transient-local history, which was deeper than 16,384 messages or had lost them. It saved the part that had come again, if the publisher paused for 60 s,
was gone for 600 s, went on past the last known message, or was followed by another with its GID.

**Cause.** Each of those ended the doubt with the guess "new".

**Fix.** Messages that may be old are saved only on proof: a mark that differs, or a payload that the node's log lacks. That log counts only if it has no gap or break, and reaches the record that the ledger saved last.
Otherwise they wait for as long as their publisher is there. If no proof can come, each gets a file in `--state`, and the log says how to save one.

"May be old" was too narrow as well. It left out stamps beyond the first and the last, which a clock that steps back gives, and the messages from before a volatile subscription's first. The ledger now notes both (`reach.rs`).

| Option | Why not |
| --- | --- |
| Keep every mark | DDS does not tell how deep a history is, so a publisher at 100 Hz would cost 276 MB a day without end. Any bound brings the same question back, and so do lost marks. Not built. |
| Drop what the log has | A new publisher can send the same bytes. Not built. |
| Only wait | A new publisher's messages [were held for as long as it ran](bridge-holds-new-publisher-with-early-clock.md). |

**Cost.** A doubt of over 12 s reads the type's log, again every 12 s while messages come, and the topic's writes wait meanwhile. The ledger has two more fields, and no more syncs.
A new publisher's messages wait, or are set aside, if all of this holds: it has an old GID, their numbers and stamps suit the old life, those numbers have no marks, and the log cannot tell. It cannot if the payloads are
the same, it is pruned, or the type is `latest`. With lost marks that is indistinguishable from the old history. With a deep one, every mark would tell it.
A ledger of 0.7.0 has no note of a step of the clock or of a volatile start, so any number and stamp suits the publishers in it.

Two faults of this fix: [a gap passed for proof](bridge-saves-history-with-gap-twice.md), and [a wait had no end](bridge-holds-value-behind-long-life.md).

**Tests.** `bridge-saves-broken-history-twice`, also with `--pause`. `a_history_may_break_off_and_begin_again` has its pause of 5,000 s back. `bridge-holds-messages-that-only-look-old` shows that the log frees new messages, which the timer did after 60 s.
