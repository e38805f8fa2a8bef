# `calibrate` refused all-to-all logs with an empty `redop`

## How it showed

An outside trial with other people's logs found it. Every figure was read from the column to its right.

## Cause

Columns were found by counting words, and releases before September 2022 leave that one blank.

## Fix

`redop` may be blank. Each row's size, time and bandwidths are checked against each other, which would expose any other shift.

## Test

`a_blank_redop_shifts_no_figure`.
