# A server whose wait had timed out kept the next command

**Found by** a model tester. A C program's wait timed out, and it turned to other work. The node passed it "drive" all the same, so another program got "stop" first.

**Cause.** The Rust client keeps its call open after a cancelled wait, so as not to lose an answer that is on its way. That call lasted 10 s.

**Fix.** The long call only peeks. The client takes the command with a second one, of at most 100 ms, which it starts only while its program is waiting.

**Cost.** One more local round trip for each command in Rust and C. A wait that ends during that second call still keeps its command for the program's next wait.

**Test.** `timed-out-server-keeps-next-command`.
