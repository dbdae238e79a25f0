"""One module for each system, with a class `Adapter`.

`Adapter(node)` runs inside the node's namespace during the warm-up, and starts the system.
`write(kind, key, payload)` is called at each record's time, on one thread for each type, and may block.
The adapter calls `node.deliver(payload)` when the system hands over a teammate's record.
"""
