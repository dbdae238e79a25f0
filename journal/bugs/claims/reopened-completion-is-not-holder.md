# A completion that had been reopened was answered "not the holder"

**Cause.** A holder that hears of its own round and of a later one together sees only the later value. That named the revocation, but not whether it took a held task or a completed one.

**Fix.** Each revocation says which. The completion is then done, whoever has the task by now, or unknown once four later revocations have pushed it out.
Revocations name their grant by its first fencing number, as endings do. By reading, a release could otherwise take a revoked renewal of its grant for its own success.

**Tests.** `a_completion_that_is_reopened_before_its_answer_is_done`, and `a_completion_that_is_overtaken_is_done_whoever_completes_next_or_is_unknown_once_forgotten`.
