# Rille's own commands erased the sign of a directory that was moved back

**Found by** a model tester of the operator's tools.

**How it showed.** After `mv` had put an old directory back, `rille export -o` into it, `rille node --socket` in it or `rille init` on it made the node miss the restore. Alone, it then read a replaced value.

**Cause.** The only sign is that the directory's two times differ, and a new name in it sets both. Only the node's own directory was looked at first, and not by `export`.

**Fix.** `keep_signs_of_move` runs before each such file is made. It voids the witnesses that the next start would have voided: those of a node in that directory or directly below it, and of the command's own node at any depth.

**Cost.** Such an export renames a witness in `log/`. **Left.** A command for one node can still erase the sign for another that lies two or more levels down.

**Test.** `tests/bugs/fixed/own-commands-hide-moved-back-directory.py`, also with `--init` and `--socket`.
