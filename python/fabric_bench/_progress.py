"""Shows the progress and the warnings of a call."""

import warnings
from typing import Any

# A call that ends sooner shows no bar.
_DELAY_SECONDS = 0.5


class Observer:
    """The native module calls `progress` and `warn` on the thread that called it."""

    def __init__(self, is_shown: bool) -> None:
        self._is_shown = is_shown
        self._bar: Any = None

    def __enter__(self) -> "Observer":
        return self

    def __exit__(self, *exception: object) -> None:
        if self._bar is not None:
            self._bar.close()

    def progress(self, fraction: float, words: str) -> None:
        if not self._is_shown:
            return
        if self._bar is None:
            from tqdm import tqdm

            layout = "{percentage:3.0f}%|{bar}| {elapsed} {desc}"
            self._bar = tqdm(total=1, bar_format=layout, delay=_DELAY_SECONDS, miniters=0, leave=False)
        self._bar.set_description_str(words, refresh=False)
        self._bar.n = min(fraction, 1)
        self._bar.update(0)

    def warn(self, message: str) -> None:
        # The warning points at the line that called `run`, `sweep` or `advise`.
        warnings.warn(message, stacklevel=3)
