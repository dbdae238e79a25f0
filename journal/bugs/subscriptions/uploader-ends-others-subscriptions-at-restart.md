# One program's uploads end another's subscription at a restart

**Found by** a model tester.

**How it showed.** Beside 600 open writes of 300 kB, a subscription to 200 tiles failed at the first restart.

**Cause,** from reading. The request that resumes it has over 4 KiB of floors, so `Limits::admit` in `crates/daemon/src/api/inbox.rs` refuses it. The clients take that as final.

**Fix.** Each connection has one place of its own beside the shared ones, and a subscription has a connection of its own.

**Cost.** Up to 256 KiB more for each connection.

**Test.** `tests/bugs/fixed/uploader-ends-others-subscriptions-at-restart.py`.
