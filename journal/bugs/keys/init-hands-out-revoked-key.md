# `rille init` handed out a revoked key

**Found by** a model tester, on 0.6.0.

**How it showed.** After a finished change, `rille init` left the old key in a directory that an earlier `init` had made, and exited with 0.

**Cause.** Once a change had ended, nothing said which of two keys was the newer, and `init` kept the directory's own.

**Fix.** `rille key end` notes the SHA-256 of the key that it gives up, and `write_keys` refuses such a key, whoever calls it. `init` replaces it. Where neither directory knows, as after a change under 0.6.0, `init` refuses before it writes anything. An image of the whole directory brings its own list back, so the manual has a step for that.

**Test.** `init-hands-out-revoked-key`, `no_command_brings_a_revoked_key_back`.
