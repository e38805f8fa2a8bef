"""Compares congestion-control schemes on a simulated lossless RDMA fabric.

    >>> import fabric_bench
    >>> results = fabric_bench.run("starter", schemes=["dcqcn", "hpcc"], seeds=3)
    >>> best, metrics, messages = results.verdict["best"], results.metrics, results.table("messages")

The functions call the same library as the `fabric-bench` command, so they give the same digests, folders and messages.
They release the interpreter lock while they work, and Ctrl-C stops them.
"""

from ._api import advise, run, sweep

# It is not in `__all__`, so that `import *` does not hide the built-in `open`.
from ._api import open as open
from ._native import VERSION as __version__
from ._request import Options
from .differences import Differences, compare
from .errors import Error, IncompleteError, InputError
from .results import Advice, DesignResults, Results, Run, SearchResults, SweepResults
from .under_way import SoFar, so_far

__all__ = [
    "Advice",
    "DesignResults",
    "Differences",
    "Error",
    "IncompleteError",
    "InputError",
    "Options",
    "Results",
    "Run",
    "SearchResults",
    "SoFar",
    "SweepResults",
    "__version__",
    "advise",
    "compare",
    "run",
    "so_far",
    "sweep",
]
