"""Gives each process a compiled library of its own.

The library keeps threads and locks. A forked process has its state and none of its threads, so a call there would
wait for ever. Such a process loads a copy of the library's file, which starts afresh.
"""

import os
import shutil
import tempfile
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from importlib.util import module_from_spec
from types import ModuleType
from typing import TYPE_CHECKING, Any

from . import _native
from .errors import IncompleteError


class _OfThisProcess:
    """Has the attributes of the library that no other process has used."""

    def __init__(self) -> None:
        self._module: ModuleType | None = _native
        self._is_used = False
        os.register_at_fork(after_in_child=self._after_fork)

    def _after_fork(self) -> None:
        if self._is_used:
            self._module = None

    def __getattr__(self, name: str) -> Any:
        self._is_used = True
        if self._module is None:
            self._module = _load_copy()
        return getattr(self._module, name)


def _load_copy() -> ModuleType:
    try:
        with tempfile.TemporaryDirectory(prefix="fabric-bench-") as folder:
            loader = ExtensionFileLoader(_native.__name__, shutil.copy(_native.__file__, folder))
            module = module_from_spec(ModuleSpec(loader.name, loader, origin=loader.path))
            loader.exec_module(module)
    except (OSError, ImportError) as error:
        raise IncompleteError(
            f"a forked process needs a copy of the library, which cannot be loaded from {tempfile.gettempdir()}: "
            f"{error}; set TMPDIR to another folder, or use the start method `spawn` or `forkserver`"
        ) from error
    return module


if TYPE_CHECKING:
    native = _native
else:
    native = _OfThisProcess()
