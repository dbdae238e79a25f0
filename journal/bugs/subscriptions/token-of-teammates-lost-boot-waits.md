# A token that had just read a teammate's lost boot waited for a dead node

**Found by** the project's own notes.

**How it showed.** A subscriber read a teammate's new boot, both disks were put back, and a third node was dead. The stream stopped for that subscriber.

**Cause.** The mark got its [link](../../links.md) only at the next subscription, when no disk knew it any more.

**Fix.** A boot's first event brings the link.

**Cost.** Ten bytes in that event.

**Tests.** `a_dead_teammate_holds_up_no_token_that_has_just_read_anothers_lost_boot` failed without the fix. The script of this name was expected to fail before, and held in ten runs of ten.
