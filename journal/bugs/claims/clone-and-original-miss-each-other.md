# Two ways for a clone and its original to miss each other

Both were leads from reading [the takeover](task-granted-twice-to-clone-that-claims-out-of-range.md). 60,000 random runs had shown neither, and a script for each does.

**Repliers shrink.** A takeover needed no more listeners than the boot had repliers, for the sake of boots that were vouched for. A replier that restarts is none for a while,
so the clone took over with a bare majority. Now only a boot that was vouched for has that limit. Test: `a_takeover_needs_as_many_listeners_when_a_replier_has_restarted`.

**A grant without the fingerprint.** The original had proposed its grant to nobody. The clone was granted the same number, in a round that a teammate finished. The original read that
teammate's last message, and took the grant for its own. The lead blamed members, which pass no fingerprints on. But a voter's message after a gap does the same, so making members pass them on would not have been enough.
Now a grant that is news from another boot's round is confirmed only after a new barrier, whose acknowledgements follow the clone's fingerprint in their chains.
Test: `an_original_does_not_take_its_clones_grant_from_a_message_after_a_gap`.

**Cost.** One more round trip for a claim whose round a rival has finished, and for the grants that a new disk learns of. Nothing is added to the wire or the disk.

Both tests were seen to fail without their fixes.
