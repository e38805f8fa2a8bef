"""The terminal, which may be gone long before the audit ends."""

import contextlib
import os


def say(text):
    with contextlib.suppress(OSError):
        os.write(1, f"{text}\n".encode())
