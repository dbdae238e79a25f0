# `rille serve` stopped for its programs and its output

**Found by** a model tester, on 0.6.0.

**How it showed.** A job in the background or a hung program stopped all later commands. A full disk under standard error ended the server. Stalled output gave a program its command after the deadline.

**Cause.** It waited for the end of the program's pipe, without a deadline. It used `eprintln!`, and printed before it fed the program.

**Fix.** It replies when the program exits, and goes on to the next command at the deadline. It does not kill the program, which may be a long drive. It prints on another thread. Clippy forbids the panicking macros in the command. A panic in any thread of a node now ends the node.

**Test.** `serve-hangs-on-background-child`, `serve-panics-on-full-log`, `serve-feeds-command-after-deadline`.
