# Repeating `receive` by name never ended

**Found by** a model tester of the clients, on 0.8.0.

**How it showed.** A script that had taken a file by its name was started again. The folder had that file, and the node listed it as removed. The repeat waited until its timeout, though the guide says that it succeeds.

**Cause.** `give_piece` answers a peek at a removed file only if the request has an `id`. By name it waits for the next file of that name, which could not be saved in that folder unless it had the same content.

**Fix.** A peek by name is answered for a file that a program has taken too. If the folder has other content under that name, the call now fails at once, and not when the next file comes.

**Test.** `repeated-receive-by-name-never-ends`.
