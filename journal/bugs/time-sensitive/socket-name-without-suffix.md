# A client never found a socket that came later

**Found by** model testers of clients and of applications.

**How it showed.** A Python client that was made for a missing socket without `.sock` in its name never reached it. Nor did it find a node with a path of
over 107 bytes again after its directory was put back (`python-client-stuck-on-replaced-directory`).

**Cause.** It settled once whether the path was a directory, and opened a deep directory once. Commands did the first for a missing directory.

**Fix.** Both clients work out where the socket is again after each failed try.

**Cost.** One or two `stat` calls for each try.

**Tests.** `test_a_client_finds_a_socket_that_comes_later` and `test_a_client_finds_a_deep_directory_that_has_been_put_back`
in `python/tests/test_endings.py`.
