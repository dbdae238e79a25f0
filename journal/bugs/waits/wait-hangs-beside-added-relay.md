# Tokens and waits hung beside an added relay that had never run

**Found by** the record check, in seed 5025, which had a restored voter and a wiped one. Scripts with one fault never showed it.

**Cause.** A token or wait for a lost place goes on without an absent relay only if that is sure to be one. The node is sure once its claims have caught up, since it may have forgotten a promotion. After the faults of two voters they may not, until an operator resumes them.
In about 180 random histories of two to five nodes, it hung only with a second voter's fault.

**No fix.** In one history the two lost disks had promoted the relay, which ran, and alone has the record. In the other it never ran. The wait is right for the first. `rille resume` ends it, as status says, and so does retiring the relay.

**Test.** `a_wait_is_held_up_by_a_relay_that_has_never_run_only_until_claims_are_resumed`.
