# A held deletion was lost while the hold ended

See [held-deletion-undone-by-own-write](held-deletion-undone-by-own-write.md).
