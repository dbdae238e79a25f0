# One shared key, an unencrypted log, and metrics without authentication

No promise is broken, and nothing was changed.

Every promise assumes that whoever has the key is honest, and the brief asks for no more. The manual says that any holder can speak as any
node, that retiring a rover does not revoke the key, and how to change the key. The log has mode 700. Metrics are off unless an address is
given, and carry no payloads. A retired node that has the key and runs the unchanged program gets no grant and ends no hold.

Keys for each node would be a new feature, with a new envelope and a way to hand them out.
