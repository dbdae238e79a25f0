# A frozen caller got an expired reply

**Found by** a model tester.

**How it showed.** A caller that had been frozen for 8 s returned a reply of a type that expires after 2 s.

**Cause.** `CommandReply` had no expiry, so only the node checked it.

**Fix.** It has `expires_us` and `suspended_us`, as a record does. Python, and the Rust client under C and `rille call`, end such a call as unknown.

**Cost.** That caller does not learn that its command has run.

**Test.** `frozen-caller-gets-expired-reply`, also `--cli`.
