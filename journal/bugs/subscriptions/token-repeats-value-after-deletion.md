# A token repeated a value after a late deletion

**Found by** a model tester.

**Cause.** After a late deletion the token says that the key's surviving value is owed again. If that was replaced meanwhile, no event took the debt out, and it later matched the successor.

**Fix.** A new subscription settles such debts in its first token. An open one keeps the owed value from the moment that it names it, and gives that. An event without a record would have been a gap to every client.

**Cost.** A subscriber that stops between the two events holds that value in memory.

**Tests.** The last of `calls/deletion.rs`, and `token-repeats-value-after-deletion.py`.
