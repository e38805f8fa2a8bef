# A library for shell scripts, and cycles between files

## No library reads the same files

`config import` has 1,065 lines that find settings in shell scripts. We wanted a library in their place, if one reads the same files.
We recorded every text that the import's tests give those lines, and gave the 406 that name a setting to `brush-parser` 0.5.0.

It refused five that are read today: the output of `mlxconfig query`, a container's `Env` in JSON, a call in Python, a fragment of a script, and a log with Ray's labels. Those are files as people really have them, so the scanner would have to stay beside the library.
A parser would also replace only the finding of quotes, brackets and here-documents. Most of the lines decide whether text is run or only printed, and what a variable holds. It needs 69 packages.

So the scanner stays. `yash-syntax` is under the GPL. `tree-sitter-bash` tolerates errors, and was not tried.

## Cycles

We counted cycles of `use` between files that are not a module and its own parts. There were 21, and none in `live`. Eight were broken by moving a type or a function down into a file of its own, among them the ten files round a cluster's `config.rs`.

These are the largest of those that are left:

| Where | Files | Why it stays |
|---|--:|---|
| `fluid` | 23 | Not traced |
| `model/workload` | 19 | Not traced |
| `scenario` | 11 | Layers resolve nodes' names by the schema of the whole file, which has every table |
