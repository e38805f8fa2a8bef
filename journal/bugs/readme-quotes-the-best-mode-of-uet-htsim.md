# The README quoted only the best mode of the agreement with uet-htsim

## How it showed

The README said that 114 of 114 times agree with uet-htsim. A reviewer ran all four modes. `trim` gave 114 of 114, `pfc` and `deep` gave 135 of 135 each, and `pfc-ecmp` gave 37 of 54.

## Cause

The figure was that of the only mode which can fail the validation. The misses were told only at the end of [the page](../../validation/uet-htsim.md#known-misses).

## Fix

The README gives 421 of 438, and names the mode that misses and the all-to-all. So does the table in `docs/validation.md`. One row of the page had changed by 0.03% with the fixes to the model, and is renewed.

## Test

There is none, because only sentences changed. `fabric-bench validate uet-htsim --mode trim,deep,pfc,pfc-ecmp` gives the counts, in about 90 s of CPU time.

## Cost

None.

## Review

Another reviewer ran all four modes at commit 67b97388. They gave the same counts, which add up to 421 of 438, and every row of the page.
