"""The `fabric-bench` command, which is in the same shared library as the module."""

import os
import signal
import sys

from ._library import native
from ._request import installed_command


def main(script: str | None = None) -> int:
    """Runs the command, and returns its exit code. It starts its subprocesses as `script`, or as it was started."""
    # Python's own handler would only note Ctrl-C until the command had ended.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    return native.main(script or os.path.abspath(sys.argv[0]), sys.argv[1:])


if __name__ == "__main__":
    sys.exit(main(installed_command()))
