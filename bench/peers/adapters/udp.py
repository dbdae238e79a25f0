"""The smallest adapter, for the rig's own test: each record is one UDP datagram, sent once."""

import socket

from hosts import BROADCAST
from node import Node
from scenario import Table

PORT = 7700


class Adapter:
    def __init__(self, node: Node) -> None:
        self.node = node
        self.to = node.addresses[0] if node.config["unicast"] else BROADCAST
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        self.socket.bind(("", PORT))
        node.thread(self.listen)

    def write(self, kind: Table, key: int, payload: bytes) -> None:
        if kind["policy"] != "none":
            self.socket.sendto(payload, (self.to, PORT))

    def listen(self) -> None:
        while True:
            payload, (sender, _) = self.socket.recvfrom(65536)
            if sender != self.node.address:
                self.node.deliver(payload)
