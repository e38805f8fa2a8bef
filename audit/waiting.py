"""Waiting for a condition, and for work in the background."""

import time
from concurrent.futures import ThreadPoolExecutor


def until(condition, seconds, every=0.2):
    """The condition's first true value, or its last if time runs out."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(every)
    return value


def until_still(growing, seconds):
    """Waits until a collection has not grown for that long."""
    size = None
    while size != (size := len(growing)):
        time.sleep(seconds)


def in_background(function, *arguments):
    """A future, so that an exception in the audit's own code is raised rather than lost."""
    return ThreadPoolExecutor(1).submit(function, *arguments)


def side_by_side(function, items, at_once=64):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(function, items))
