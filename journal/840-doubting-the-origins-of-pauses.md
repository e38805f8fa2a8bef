# Doubting the origins of pauses in a condensed run

**Problem.** A condensed run can call a late incast `already_paused`. This try failed, and [a later one](981-recording-what-set-a-pause-off.md) fixed it.

**Cause.** In the known issue's run, the pause from 1,340,694 to 1,346,978 ns has the same origin in both forms. With every row, the paused link did not feed that queue when the pause began, so the queue took the pause over. When condensed, a transfer that was between two slices makes `was_fed_at_start` true, and the queue is held to have caused the whole pause.

**Tried.** A pause was in doubt if only transfers of several slices tied it to its origin, at its start or halfway through. An incast whose first pause was in doubt was not given it, and was `unknown` if that would have been its deadline.

**Result.** The known case became `unknown`. The same scenario was then run with 39 other seeds and 1 to 3 QPs, which gave 780 incasts.

| | Before | With the change |
|---|--:|--:|
| Wrong answers | 0 | 0 |
| `unknown` | 9 | 39 |
| First pauses that differ from those with every row | 0 | 31 |

That spoils far more than it mends, so it was undone.

**Not tried.** The doubt could apply only to the start of a pause that is in force when an incast begins, and could leave the incast its first pause.
