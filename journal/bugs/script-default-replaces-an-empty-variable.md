# A script's default replaced an empty variable

## How it showed

An outside trial of the import left it as a lead. After `X=`, `${X-106}` was read as 106.

## Cause

The forms with and without a colon were read alike.

## Fix

Only the forms with a colon replace an empty value.

## Test

`import_scripts::a_default_replaces_an_empty_variable_only_after_a_colon`.
