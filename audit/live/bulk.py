"""Clients that pipeline as much as a NIC will take, and outlive its faults. They keep keys, and not payloads."""

import contextlib
import threading
import time

from ..waiting import in_background, until, until_still
from .fabric import TOKEN
from .protocol import Connection

PATIENCE_SECONDS = 180
STALL_SECONDS = 6


def payload_of(key, size):
    return (key[::-1].encode() * (size // len(key) + 1))[:size]


def keep_calling(address, talk, is_done):
    while not is_done():
        try:
            with Connection(address, TOKEN) as nic:
                talk(nic)
        except OSError:
            time.sleep(0.1)


class Writer:
    def __init__(self, address, messages, size):
        self.keys, self.accepted, self.endings = [key for key, _ in messages], set(), {}
        self._messages, self._size, self._is_given_up = messages, size, False
        self._work = in_background(keep_calling, address, self._talk, self._is_done)

    def _is_done(self):
        return self._is_given_up or len(self.endings) == len(self.keys)

    def _talk(self, nic):
        in_background(self._send, nic, [(key, dst) for key, dst in self._messages if key not in self.endings])
        while not self._is_done():
            word, key, *_ = nic.hear()
            if word == "accepted":
                self.accepted.add(key)
            else:
                self.endings[key] = word

    def _send(self, nic, messages):
        with contextlib.suppress(OSError):
            for key, dst in messages:
                nic.send(key, dst, 3, payload_of(key, self._size))

    def await_stall(self, progress):
        until(lambda: progress, PATIENCE_SECONDS)
        until_still(progress, STALL_SECONDS)

    def await_the_end(self):
        until(self._is_done, PATIENCE_SECONDS)
        self._is_given_up = True
        self._work.result()


class Reader:
    def __init__(self, address):
        self._address, self._keys, self._position = address, [], ""
        self._work, self._is_over = None, threading.Event()

    def begin(self):
        self._work = self._work or in_background(keep_calling, self._address, self._talk, self._is_over.is_set)

    def _talk(self, nic):
        nic.say(f"recv {self._position}".strip())
        while not self._is_over.is_set():
            word, *rest = nic.hear()
            if word == "message":
                position, *_, key, _, length = rest
                is_intact = nic.read(int(length)) == payload_of(key, int(length))
                self._keys.append(key if is_intact else f"damaged {key}")
                self._position = position
                nic.say(f"ack {position}")

    def finish(self):
        """The keys that came, once no more do."""
        until_still(self._keys, 3)
        self._is_over.set()
        self._work.result()
        return self._keys
