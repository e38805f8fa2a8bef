# `hpcc-fct` of a scaled fabric had the ideal times of the unscaled one

## How it showed

An outside trial of the clients and connectors found it. A lone message had a slowdown of 3.7 at `--scale 4`.

## Cause

The export loaded the scenario without its recorded scale, and left out `nic.efficiency`.

## Fix

It uses `Loader::load_as_run`, and the share of the rate that the model uses.

## Test

`the_record_of_a_scaled_fabric_describes_the_hardware_that_was_run`.
