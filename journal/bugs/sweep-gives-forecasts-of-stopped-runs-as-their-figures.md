# A sweep gave the forecasts of stopped runs as their figures

## How it showed

An outside trial of verdicts and advice found it. A run that `stop_at_miss` had stopped showed a median of 176 µs, where the whole run has 588 µs.

## Cause

Such a run is stored with the forecast by which `advise` ranks it, and tables and pages showed that.

## Fix

They show no figures for it.

## Test

`a_hopeless_run_stops_early_in_every_placement_with_a_forecast_of_its_figure`.

## Cost

The table of a search has no figures for its stopped runs either. `advice.json` still has the forecasts, and marks them.
