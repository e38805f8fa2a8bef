"""Namespaces of the audit's own, so that no process, mount or packet outlives a part or reaches anything else."""

import ctypes
import os
import signal
import subprocess
import sys
import traceback
from pathlib import Path

NEW_MOUNTS, NEW_PIDS, NEW_NETWORK = 0x20000, 0x20000000, 0x40000000
SET_PARENT_DEATH_SIGNAL = 1
SCRATCH = Path("/run/audit")
BRIDGE, OWN_ADDRESS = "bridge", "10.0.0.254"
LOG = "audit.log"
LIBC = ctypes.CDLL(None, use_errno=True)


def shell(*words):
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout


def start(audit, recorder, options):
    """Calls `audit(recorder, options)` inside. The process whose id it returns ends when all that it started has."""

    def unshare():
        # When a shell ends, the kernel hangs up on its jobs' stopped processes. A session of its own is no job.
        os.setsid()
        for number in (signal.SIGHUP, signal.SIGINT):  # If ignored here, they would be by the commands under audit.
            signal.signal(number, signal.SIG_DFL)
        with (recorder.folder / LOG).open("w") as log:
            for stream in (sys.stdout, sys.stderr):
                os.dup2(log.fileno(), stream.fileno())
        if LIBC.unshare(NEW_MOUNTS | NEW_PIDS | NEW_NETWORK) != 0:
            raise OSError(ctypes.get_errno(), "cannot make namespaces")
        _await(_fork(init))

    def init():
        _await(_fork(work))

    def work():
        _furnish()
        audit(recorder, options)
        recorder.note("ended")

    return _fork(unshare)


def _fork(function):
    if child := os.fork():
        return child
    try:
        LIBC.prctl(SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
        function()
    except Exception:  # The history then lacks its end, which the judge reports.
        traceback.print_exc()
    finally:
        os._exit(0)


def _await(child):
    """Meanwhile it reaps orphans, as the first process of a namespace must."""
    while os.wait()[0] != child:
        pass


def _furnish():
    shell("mount", "--make-rprivate", "/")
    shell("mount", "-t", "proc", "proc", "/proc")
    shell("mount", "-t", "tmpfs", "tmpfs", "/run")
    SCRATCH.mkdir()
    shell("ip", "link", "set", "lo", "up")
    shell("ip", "link", "add", "name", BRIDGE, "address", "02:00:00:00:00:fe", "type", "bridge")
    shell("ip", "address", "add", f"{OWN_ADDRESS}/24", "dev", BRIDGE)
    shell("ip", "link", "set", "dev", BRIDGE, "up")
