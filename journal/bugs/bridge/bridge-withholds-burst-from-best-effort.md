# The bridge sent only the last ten of a burst of warnings

**Found by** a model tester of clients and connectors.

**How it showed.** Of 30 warnings that reached a node together, a best-effort subscriber got the last ten.

**Cause.** The writer kept ten messages, and without a reliable subscriber RustDDS discards older ones even if it has not sent them.

**Fix.** Time-sensitive `all` topics keep 1,000, as bulk ones do. The small depth was meant to keep messages young, which their dates now do.

**Cost.** More memory for such a topic. **Test.** `tests/bugs/fixed/bridge-withholds-burst-from-best-effort.py`.
