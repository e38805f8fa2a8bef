# Values and forks in the Python package

An outside trial found nine bugs in the package. Two of the fixes needed a choice.

## Values

Python printed flags for Rust to parse, so `None` and strings changed their meaning.

| Option | Outcome |
|---|---|
| Quote every string in Python | Not built. Each column of a sweep would hold `"16MB"` with its quotes, unlike the command's, and Python cannot know which keys are optional |
| A null in the tree of TOML | Not built. serde asks for a key before it says whether the value may be absent, so the reader cannot tell "none" from the default |
| Typed values in every planner and search | Not built. A sweep's tables, a cluster's manifests and the advice all name a value by its text |
| **Typed values as far as the builder** | Chosen |

`ScenarioBuilder::set_value` still keeps an assignment as text, but that text is made beside the parser, which it asks whether a string needs quotes.
A null becomes "none" if the schema allows that, and "any" for a requirement. Otherwise its key is taken out of the earlier layers.
A point of a sweep needs a name, so there that last case is refused.

Each key in docs/settings.md was set to `None` and to `"none"` on a small Clos fabric with one read. Where "none" was accepted, the resolved scenarios differed only for `name`, `reads.tag` and the requirements.

## Forks

A forked process inherits rayon's global pool without its threads.

| Option | Outcome |
|---|---|
| Refuse the call | Not built. `fork` is Linux's default before Python 3.14, so ordinary scripts would fail |
| A pool for each call | Not built. Any thread that is not rayon's, such as a window's or a download's, falls back on the global pool, and one such use brings the hang back |
| Do the call in a new interpreter | Not built. Progress, warnings, Ctrl-C and the results would all have to cross a pipe |
| **Load a copy of the library in the forked process** | Chosen. It also has fresh locks, reservations of memory and claims on cores |

The cost is one copy of the library's file for each process that is forked after a call and then makes one. That is 122 MB in a development build.
The file is removed once it is loaded, but takes its space until the process ends. If it cannot be loaded, the call raises an error that names the other start methods.
