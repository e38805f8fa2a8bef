# Virtual stages gave some pipeline stages far more layers than others

An outside trial of designs and advice gave the lead.

## How it showed

With 80 layers, 8 stages, 4 virtual stages and 32 micro-batches, the stages had 8 and 12 layers in turn, where each could have 10. The pipeline idled for 25%, and the manual gave 5.5%.

## Cause

The layers that did not divide evenly were evenly spaced in the model. Virtual stages are dealt to the stages in turn, so the same stages could get all of them, and every round had slow virtual stages.

## Fix

They go to the last rounds through the stages, so that only one round has two sizes. That job now idles for 10%. [Journal 750](../750-leads-on-the-packet-engine.md#dividing-layers) has the options.

## Test

`no_stage_has_two_layers_more_than_another_whatever_the_virtual_stages`, and `a_resolved_scenario_without_the_keys_for_stages_and_gathers_gets_those_that_matter`.

## Cost

Digests change for jobs whose virtual stages do not divide their layers. A stored scenario of an earlier version is read with `parallelism.balances_stages = false`, so it keeps its traffic.
