# A subscription from now got a record that others had had

**Found by** the audit, in one run of ten. A triage held that it breaks no promise, and would have corrected the audit.

**Cause.** A restarted node gets a stream's living records again, and a new one can overtake them. A subscriber whose token has passed the old ones gets that *early*. A subscription from now started only behind what had come in order.
So it got the rest of the old ones, and then the new one: 380 events in the test.

**Fix.** The node notes the last early record of each stream that anybody has been given, and the present is past that. One that has waited for all subscribers is still to come. Bulk streams have the same rule. The audit is unchanged.

**Test.** `from_now_is_past_a_record_that_has_overtaken_the_backlog_of_a_restarted_node`, which fails without the fix. The audit's run was not played again, but its account fits this.
