# librille crashed on a thread with a small stack

**Cause.** Calls run on the caller's thread, with the futures of gRPC on its stack. The test's calls crashed with 32 KiB and ran with 48. The report was of 64 KiB, which was not repeated.

**Fix.** A call runs on a new thread if less than 192 KiB is left, as it does on a thread that is ending. So does one on a coroutine's stack, whose size nobody tells.

**Cost.** Such a call starts a thread. That includes the threads of musl, which have 128 KiB by default.

**Test.** `test_calls_on_small_stacks`.
