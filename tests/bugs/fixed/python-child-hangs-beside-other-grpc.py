#!/usr/bin/env python3
"""A child of `fork` can call a node (api.md), and `rille` leaves a program's own gRPC alone.

A program imports rille first, and calls a gRPC service of its own. It makes no call to a node. Its `multiprocessing` child then
calls the node, and hangs for good, whatever its patience. --own: the child calls only that other service, and hangs too.
--control: the parent does not call the other service.
"""
# Variants: --own

import multiprocessing
import subprocess
import sys

import rille

import grpc  # isort: skip

import lab
from clients_lab import CONTROL, team

SERVICE = """import concurrent.futures, grpc, sys
server = grpc.server(concurrent.futures.ThreadPoolExecutor())
echo = {"Echo": grpc.unary_unary_rpc_method_handler(lambda request, _: request)}
server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("arm", echo)])
server.add_insecure_port(sys.argv[1]), server.start(), server.wait_for_termination()"""
node, address = team(2)[0], f"unix://{lab.FOLDER}/arm.sock"
lab.started.append(subprocess.Popen([sys.executable, "-c", SERVICE, address]))
lab.need((lab.FOLDER / "arm.sock").exists, 30, "the other service starts")


def echo() -> None:
    channels.append(grpc.insecure_channel(address))
    channels[-1].unary_unary("/arm/Echo")(b"", wait_for_ready=True)


def work() -> None:
    try:
        echo() if "--own" in sys.argv else rille.Client(node.dir, patience=1).status()
    except rille.Invalid as refusal:
        print(refusal)


channels = []
CONTROL or echo()
child = multiprocessing.get_context("fork").Process(target=work)
child.start(), lab.started.append(child), child.join(20)
lab.verdict(child.exitcode == 0, f"after 20 s the child's status is {child.exitcode}")
