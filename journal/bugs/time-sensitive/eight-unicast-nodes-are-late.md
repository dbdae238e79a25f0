# Eight unicast nodes refuse poses, and their warnings are late (open)

**Found by** a model tester.

**How it showed.** On 0.8.0, eight nodes with Kestrel's poses and 10% loss had about 40% of those refused, and 3 to 6% of warnings late, with the rate declared too. The emulated radio had no retries.

**Cause.** Not traced. Those are 56 pairs of writer and listener, just under the 60 of [the larger teams](small-unicast-team-is-late.md).

**Test.** None.
