# A shorter manual

## The problem

The manual had 124,000 words beside the generated settings, and the goal is about 50,000. Exceptions had the same weight as the main case, and the README's first command came after 380 words.

## What was done

Each page was read whole, and then rewritten from its main case. Three kinds of text left it.

| Text | Went to |
|---|---|
| Comparisons with hardware, other simulators and published logs | `validation/` |
| The audit's checks, the list of promises, the chaos test and the campaigns; the fuzzer's targets | `audit/`; `fuzz/` |
| Rules of rare cases, such as how hosts are drawn on a rail-only fabric, or when a sender asks for an ACK | Nowhere, since the code and its tests have them |

Formats, limits, promises and upgrade steps stayed. Pages kept their names, because error messages and users' links name them.

## What else was considered

Merging the 60 pages into a dozen would have made each long, and broken those links. The index groups them as a tutorial, guides, the model, a reference and operations instead.

## What it costs

A user who meets a rare case must now read the program's message or its code. Pages that are mostly tables of fields, such as those of the run folder and of Python, could lose little.
