# A Tomahawk was exported with an alpha above eight

## How it showed

An outside trial of the import and the export found it. An alpha of 16 was written, which Broadcom's SDK refuses.

## Cause

One range served all chips.

## Fix

Each preset may give its largest alpha.

## Test

`a_tomahawk_gets_one_of_its_marking_probabilities_and_an_alpha_of_at_most_eight`. No real switch was tried.
