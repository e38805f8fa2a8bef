# `tune`, `buffer` and `advise` lost the figures of every miss under `stop_at_miss`

## How it showed

An outside trial of the verdict gave the lead for `tune`. With `stop_at_miss = true`, all three searches said that a missed requirement "could not be measured".

## Cause

Every run of a search inherited the setting. A stopped run has no figures, so a near miss looked no better than a wide one.

## Fix

A search removes the setting from its runs. Only the first look of `advise` at a candidate sets it, and treats the result as an estimate.

## Test

`stop_at_miss_changes_the_answer_of_no_search`.

## Cost

Such a search takes as long as one without the setting.
