# After a lost disk, a program's mirror lost the values that outlive a prefix's deletion

**Found by** a model tester, in a random test of mirrors. 0.8.0 has it too.

**How it showed.** A node lost its log while `rille sub -- PROGRAM` ran. The program got an old deletion of a prefix again, dropped five later tiles as it may, and never got them back.

**Cause.** [The replay of the survivors](sub-program-mirror-loses-values-at-prefix-deletion.md) came before the node was refilled. When they arrived, the subscription skipped them as handed over.

**Fix.** With that replay, the subscription forgets which values it has given under the prefix. Other subscribers go by versions, and still get each once.

**Test.** `sub-program-mirror-loses-values-after-lost-disk`.
