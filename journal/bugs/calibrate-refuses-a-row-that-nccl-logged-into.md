# `calibrate` refused a row that NCCL had logged into

## How it showed

An outside trial with other people's logs found it. Under `NCCL_DEBUG=INFO`, the figures of the first row were on a later line.

## Cause

A row had to be on one line.

## Fix

A row without figures takes them from the next line that begins with some. They must agree with the row's size.

## Test

`a_row_that_nccl_logged_into_is_joined`.
