"""A program catches an exception from a signal's handler, and reads on. It gets each item once."""

import gc
import sys
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

import pytest
from conftest import LONG, Node

import rille

KEYS = ["a", "b", "c"]
# Each is a message of its own.
PAYLOAD = bytes(70_000)


class Interruption:
    """Raises at one of the places where Python runs handlers: when a function begins, or one in C returns."""

    def __init__(self, places_to_pass: int, error: BaseException) -> None:
        self.left, self._error = places_to_pass, error

    def __call__(self, frame: FrameType, event: str, function: object) -> None:
        is_ours = frame.f_globals["__name__"].startswith("rille")
        if is_ours and event in ("call", "c_return"):
            self.left -= 1
            if self.left == -1:
                raise self._error


def replay(kind: str) -> Callable[[rille.Client], Callable[[], Any]]:
    def start(client: rille.Client) -> Callable[[], Any]:
        subscription = client.subscribe(kind, follow=False)
        return lambda: subscription.next(LONG)

    return start


def want(client: rille.Client) -> Callable[[], Any]:
    values = client.want("map.coarse", KEYS)
    return lambda: values.next(LONG)


def scan(client: rille.Client) -> Callable[[], Any]:
    return client.scan("map.coarse").__next__


@pytest.fixture
def no_collections() -> Iterator[None]:
    """A finalizer would swallow the exception."""
    gc.disable()
    yield
    gc.enable()
    gc.collect()


@pytest.mark.usefixtures("no_collections")
@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("error", [KeyboardInterrupt, TimeoutError])
@pytest.mark.parametrize(
    "start", [replay("finding"), replay("map.coarse"), want, scan], ids=["all", "latest", "want", "scan"]
)
def test_an_exception_anywhere_loses_and_repeats_nothing(
    alone: Node, start: Callable[[rille.Client], Callable[[], Any]], error: type[BaseException]
) -> None:
    alone.client.write_batch([(kind, key, PAYLOAD) for kind in ("finding", "map.coarse") for key in KEYS])
    for place in range(10_000):
        interruption, keys = Interruption(place, raised := error()), list[str]()
        with rille.Client(alone.directory) as client:
            take = start(client)
            # A want has no end.
            while start is not want or len(keys) < len(KEYS):
                try:
                    sys.setprofile(interruption)
                    item = take()
                except StopIteration:
                    item = None
                except error as caught:
                    assert caught is raised, f"the reader hangs after an exception at place {place}"
                    continue
                finally:
                    sys.setprofile(None)
                if item is None:
                    break
                keys.append(item.key)
        assert sorted(keys) == KEYS, f"after an exception at place {place}"
        if interruption.left >= 0:
            break
    assert 50 < place < 9_999
