# A remembered address was reported as a problem after each start

**Found by** a model, from reading the code.

**How it showed.** Status said that the node could not send to an address on a network that it had left, until the absent teammate was heard.

**Cause.** A start tries each teammate where it was last heard, and every refused datagram became a problem.

**Fix.** The lack of a route to an address that is neither listed nor proved in this boot is none. The address is still tried, since its network may return.

**Test.** `remembered-address-passes-for-send-error`.
