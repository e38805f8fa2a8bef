# A Tomahawk could not mark with the exported Pmax

## How it showed

An outside trial of the import and the export found it. A Pmax of 20% was simulated and exported, which the chip makes 10%.

## Cause

Every chip was taken to have whole percentages. `_bcm_th_percent_to_drop_prob` in Broadcom's SDK rounds down to one of fifteen.

## Fix

The presets list the steps. The export and `advise` round to the nearest, `tune` tries only steps, and the import rounds down. The steps are assumed of Tomahawk 4 to 6.

## Test

`a_tomahawk_gets_one_of_its_marking_probabilities_and_an_alpha_of_at_most_eight`. No real switch was tried.
