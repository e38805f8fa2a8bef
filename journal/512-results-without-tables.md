# Results without tables

## The problem

A run's key does not say whether its tables are kept. So a search or a `--metrics-only` sweep could answer a plain `run`, which then called tables saved that no server had.

## Options

| Option | Outcome |
|---|---|
| Put the choice in the key | A search could no longer reuse a plain run, and each run could be listed twice |
| Have the command upload the tables that it makes | `sweep` makes none, and a sweep must go on without its command |
| Queue the run again, as one whose result is lost | A confirmed result would be denied meanwhile, and for good if the sweep is cancelled |
| **Keep the result, and let the run be wanted all the same** | Chosen. The new result replaces the old one only at its commit |

Only the last was built. If the second simulation fails or is cancelled, the old result stays, and the sweep that needed the tables ends as incomplete.

## Cost

The run is simulated once more on a worker. Before, every fetch simulated it on the user's machine.
