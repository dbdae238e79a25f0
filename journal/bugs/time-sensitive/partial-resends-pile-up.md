# Each quick restart left teammates a partial copy of a stream

**Found by** a model tester.

**Cause.** An earlier boot's feed was dropped only once a later one had all its records. A writer that restarted before that left one more feed each time.

**Fix.** When a boot is followed by another before its resend is whole, its survivors are dropped wherever another feed has them behind no hole.

**Test.** `restarts-multiply-teammates-memory --quick` failed, and holds in 10 of 10.
