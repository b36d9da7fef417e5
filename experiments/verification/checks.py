"""Assertions, waits and threads that pass their failure to the scenario."""

import threading
import time
from collections.abc import Callable


class ViolationError(Exception):
    """The cluster has broken a promise."""


def check(condition: object, message: str) -> None:
    if not condition:
        raise ViolationError(message)


def wait_until(predicate: Callable[[], object], timeout_s: float, interval_s: float = 0.1) -> bool:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval_s)
    return True


def repeat_concurrently(steps: list[Callable[[], object]], duration_s: float) -> None:
    """Repeats each step on its own thread for duration_s, and raises the first exception of any step."""
    deadline = time.monotonic() + duration_s
    errors: list[Exception] = []

    def repeat_step(step: Callable[[], object]) -> None:
        try:
            while time.monotonic() < deadline and not errors:
                step()
        except Exception as error:
            errors.append(error)

    threads = [threading.Thread(target=repeat_step, args=[step], daemon=True) for step in steps]
    for thread in threads:
        thread.start()
    while not errors and any(thread.is_alive() for thread in threads):
        time.sleep(0.1)
    if errors:
        raise errors[0]
