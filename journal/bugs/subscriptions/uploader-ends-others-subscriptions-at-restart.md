# One program's uploads end another's subscription at a restart (open)

**Found by** a model tester.

**How it showed.** Beside 600 open writes of 300 kB, a subscription to 200 tiles failed at the first restart.

**Cause,** from reading. The request that resumes it has over 4 KiB of floors, so `Limits::admit` in `crates/daemon/src/api/inbox.rs` refuses it. The clients take that as final.

**Test.** `tests/bugs/open/uploader-ends-others-subscriptions-at-restart.py`.
