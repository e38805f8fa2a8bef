# A recorded fault on a node that the scenario lacks made `report` panic

## How it showed

The fuzzer found it, with [long random inputs to the target `cells`](../670-fuzzing-again.md). A run folder's `scenario.toml` was replaced by that of a smaller fabric, and its hashes were renewed. Measuring the run then panicked with an index out of bounds.

## Cause

The routes around a fault are worked out on the scenario's topology, from the links that the tables name. `Outages::between` looked their ends up without a check.

## Fix

A link with an end outside the topology is no outage of that topology, and is left out. The rule is in `Outages::between`, so it holds for every user of the tracer.

## Test

`faults_on_nodes_that_the_scenario_lacks_can_be_read`, in `crates/fuzz/src/files/cells.rs`.
