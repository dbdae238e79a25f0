"""A ROS program on rclpy, which `connectors_lab.py` drives through its standard input and output.

Commands: pub|sub ID TOPIC MESSAGE RELIABLE LATCHED DEPTH, write ID PADDING TEXT, flush ID, close ID, quit.
Events: got ID MONOTONIC_SECONDS LENGTH TEXT, matched ID COUNT, wrote ID TEXT, flushed ID. A damaged padding shows in TEXT.
"""

import contextlib
import os
import signal
import sys
import threading
import time

import rclpy
import std_msgs.msg
from rclpy.duration import Duration
from rclpy.impl.implementation_singleton import rclpy_implementation as rcl
from rclpy.publisher import Publisher
from rclpy.qos import DurabilityPolicy, HistoryPolicy, QoSProfile, ReliabilityPolicy
from rclpy.signals import SignalHandlerOptions
from rclpy.subscription import Subscription

# Seconds between two looks at who is matched, and at which subscribers there are.
LOOK = 0.05

events = os.dup(1)
os.dup2(2, 1)  # Fast DDS logs on standard output.
rclpy.init(signal_handler_options=SignalHandlerOptions.NO)
node = rclpy.create_node(f"program_{os.getpid()}", enable_rosout=False, start_parameter_services=False)
ends: dict[str, Publisher | Subscription] = {}
quitting = threading.Event()


def say(*words: object) -> None:
    os.write(events, (" ".join(map(str, words)) + "\n").encode())


def take_until(due: float, subscribers: dict[str, Subscription]) -> None:
    """Does an executor's work, which would take several times the processor time."""
    wait_set = rcl.WaitSet(len(subscribers), 0, 0, 0, 0, 0, node.context.handle)
    while (left := due - time.monotonic()) > 0:
        wait_set.clear_entities()
        places = {name: wait_set.add_subscription(end.handle) for name, end in subscribers.items()}
        wait_set.wait(int(left * 1e9))
        for name, end in subscribers.items():
            is_ready = wait_set.is_ready("subscription", places[name])
            while is_ready and (taken := end.handle.take_message(end.msg_type, False)):
                text = str(taken[0].data)
                head = text.rstrip("_")[:60] if text.endswith("_") else text[:60].rstrip("_")
                say("got", name, time.monotonic(), len(text), head)


def partners(end: Publisher | Subscription) -> int:
    if isinstance(end, Publisher):
        return end.handle.get_subscription_count()
    # Humble's rclpy can only ask the graph.
    if not hasattr(end.handle, "get_publisher_count"):
        return node.count_publishers(end.topic)
    return end.handle.get_publisher_count()


def listen() -> None:
    counts: dict[str, int] = {}
    while not quitting.is_set():
        subscribers = {}
        with contextlib.ExitStack() as held:
            for name, end in list(ends.items()):
                try:
                    held.enter_context(end.handle)
                except rcl.InvalidHandle:
                    continue
                if isinstance(end, Subscription):
                    subscribers[name] = end
                count = partners(end)
                if counts.get(name) != count:
                    counts[name] = count
                    say("matched", name, count)
            if subscribers:
                take_until(time.monotonic() + LOOK, subscribers)
        if not subscribers:
            quitting.wait(LOOK)


def open_end(role: str, topic: str, message: str, reliable: str, latched: str, depth: str) -> object:
    qos = QoSProfile(
        history=HistoryPolicy.KEEP_LAST if int(depth) else HistoryPolicy.KEEP_ALL,
        depth=int(depth) or 1,
        reliability=ReliabilityPolicy.RELIABLE if int(reliable) else ReliabilityPolicy.BEST_EFFORT,
        durability=DurabilityPolicy.TRANSIENT_LOCAL if int(latched) else DurabilityPolicy.VOLATILE,
    )
    kind = getattr(std_msgs.msg, message)
    if role == "pub":
        return node.create_publisher(kind, topic, qos)
    return node.create_subscription(kind, topic, print, qos)


def close(name: str) -> None:
    end = ends.pop(name)
    (node.destroy_subscription if isinstance(end, Subscription) else node.destroy_publisher)(end)


def write(publisher: Publisher, text: str) -> None:
    while True:
        # A full KEEP_ALL history refuses after 100 ms.
        with contextlib.suppress(rcl.RCLError):
            return publisher.publish(std_msgs.msg.String(data=text))


listener = threading.Thread(target=listen, daemon=True)
listener.start()
for line in sys.stdin:
    match line.split():
        case ["pub" | "sub" as role, name, *words]:
            ends[name] = open_end(role, *words)
        case ["write", name, padding, text]:
            write(ends[name], text + "_" * int(padding))
            say("wrote", name, text)
        case ["flush", name]:
            if ends[name].wait_for_all_acked(Duration(seconds=10)):
                say("flushed", name)
        case ["close", name]:
            close(name)
        case _:
            break
quitting.set()
listener.join()
for name in list(ends):
    close(name)
# Fast DDS now and then spins for ever as it destroys its participant, after the endpoints have gone.
signal.alarm(15)
node.destroy_node()
rclpy.shutdown()
