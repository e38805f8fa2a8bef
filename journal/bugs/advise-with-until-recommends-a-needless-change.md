# `advise --until` recommended a needless change

## How it showed

In an outside trial of verdicts, `until` stopped a scenario that would have passed, and `advise` answered with a change that ended sooner.

## Cause

A search refused only if `until` had stopped all its runs.

## Fix

`advise` refuses to recommend a change if `until` stopped a run of the unchanged scenario. If it stopped only other candidates, a note counts them and says that they may pass.

## Test

`no_change_is_advised_because_until_stopped_the_scenario_as_it_is`.

## Cost

It also refuses if the stopped run had already missed a limit.
