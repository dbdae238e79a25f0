"""Lets today's Python client call nodes of 0.7.0 and earlier, which serve only gRPC, in tests of upgrades.

Each of the client's connections goes to threads that make its calls by gRPC.
"""

import os
import socket
import threading
from contextlib import suppress
from pathlib import Path

import grpc
from rille import _asyncio_transport, _wire
from rille import rille_pb2 as proto

_VARIABLE = "RILLE_BY_GRPC"
_SERVICE = "/rille.v1.Node/"
_OPTIONS = [
    ("grpc.default_authority", "localhost"),
    ("grpc.max_receive_message_length", -1),
    ("grpc.use_local_subchannel_pool", 1),
]
_METHODS = proto.DESCRIPTOR.services_by_name["Node"].methods_by_name
_connect_directly = _wire.connect


def use() -> None:
    """In this process, and in children that call `use_if_inherited`."""
    os.environ[_VARIABLE] = "1"
    _wire.connect = _connect
    # So that no request is announced.
    vars(_asyncio_transport)["PROMPT_BYTES"] = 1 << 32


def use_if_inherited() -> None:
    if os.environ.get(_VARIABLE):
        use()


def _connect(node: Path) -> socket.socket:
    probe = _connect_directly(node)
    near, far = socket.socketpair()
    near.setblocking(False)
    threading.Thread(target=_watch, args=[probe, far], daemon=True).start()
    threading.Thread(target=_serve, args=[node, probe, far], daemon=True).start()
    return near


def _watch(probe: socket.socket, client: socket.socket) -> None:
    """The client's connection takes no more calls once the node has gone."""
    with suppress(OSError):
        probe.setblocking(True)
        while probe.recv(4096):
            pass
    with suppress(OSError):
        client.shutdown(socket.SHUT_RD)


def _serve(node: Path, probe: socket.socket, client: socket.socket) -> None:
    calls: dict[int, grpc.RpcContext] = {}
    answers: list[threading.Thread] = []
    lock = threading.Lock()

    def send(kind: int, code: int, number: int, content: bytes) -> None:
        with lock, suppress(OSError):
            client.sendall(_wire.HEAD.pack(kind, code, number, len(content)) + content, socket.MSG_NOSIGNAL)

    def answer(number: int, call: "grpc._CallIterator[bytes]", is_stream: bool) -> None:
        try:
            for message in call:
                send(_wire.MESSAGE, 0, number, message)
            if is_stream:
                send(_wire.END, 0, number, b"")
        except grpc.RpcError as error:
            send(_wire.END, error.code().value[0], number, (error.details() or "").encode())
        calls.pop(number, None)

    channel = grpc.insecure_channel(f"unix://{_wire.socket_of(node).absolute()}", _OPTIONS)
    with channel, client, probe, client.makefile("rb") as frames, suppress(OSError):
        while head := frames.read(_wire.HEAD.size):
            kind, name_length, number, length = _wire.HEAD.unpack(head)
            method, request = frames.read(name_length).decode(), frames.read(length)
            if kind == _wire.CANCEL and (cancelled := calls.get(number)):
                cancelled.cancel()
            elif kind == _wire.CALL and len(request) == length:
                stub: grpc.UnaryStreamMultiCallable[bytes, bytes] = channel.unary_stream(_SERVICE + method)
                call = calls[number] = stub(request)
                details = [number, call, _METHODS[method].server_streaming]
                answers = [
                    *filter(threading.Thread.is_alive, answers),
                    threading.Thread(target=answer, args=details, daemon=True),
                ]
                answers[-1].start()
        channel.close()
        for thread in answers:
            thread.join()
        probe.shutdown(socket.SHUT_RDWR)
