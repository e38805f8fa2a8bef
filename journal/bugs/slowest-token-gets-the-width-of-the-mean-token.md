# The slowest token got the width of the mean token

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. The slowest of 40 tokens takes 4.03 to 4.08 ms with packets. Both estimates had 4.42, and at least 4.24.

## Cause

The width applies to the network's part of an iteration, which was taken to be the mean exposed communication. So all that the slowest had beyond the mean counted as computation.

## Fix

That part now counts as the network's. The narrow widths [are gone](../1731-no-narrow-widths.md).

## Test

`far_off::slowest_token` in the tests of `fabric-sampled`.
