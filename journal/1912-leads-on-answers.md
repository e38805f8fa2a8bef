# Leads on answers, clients and pages

| Lead | Outcome |
|---|---|
| `export nccl-tests` of an estimate does not say that it is one | Fixed. Its first comment says "estimated". The test is `the_export_of_an_estimate_says_that_it_is_one` |
| A requirement's finding gives an estimate without `~` (K48) | Fixed, in `Assessment::finding`, which all interfaces use |
| `check` contradicts itself at full coverage (K48) | The program no longer has the second sentence |
| `tune` gives 4.05% for shares with zeros | It is the geometric mean, as its heading says. Marks use the worst seed. Unchanged |
| `run` suggests `advise` after saying that no scheme can meet the limit | `advise` then answers `impossible` after one run, which is true. Unchanged |
| A sweep without requirements has an empty verdict in `serve` | It has no verdict. Unchanged |
| `serve` does not list `compare.html` | It compares any runs that are ticked, and listing these pages would be a new feature. Unchanged |
| A cluster's list does not say what a sweep varies | Open. The sweep's record lacks the keys, and each of its runs shows its own values |
| The limit of a cheap rerun counts calls that estimates make by the clock | Open, and not shown. It binds after 200 s at the earliest. A limit in simulated time would instead stop reruns that only wait for a timeout |
| The search for causes can miss one of several (K43), and the time left is rough (K62) | Not tried |
