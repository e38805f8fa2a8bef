# `calibrate` refused a log of client and server together

## How it showed

An outside trial with other people's logs found it. The header was there twice, and the first was said to have no rows.

## Cause

Any table without rows failed the whole log.

## Fix

A table of perftest without rows is passed over, and a preamble serves as many tables as it has titles. Two different tests at once are refused, and so is a rank of nccl-tests that appears twice.

## Test

`a_client_and_its_server_may_share_a_log_but_two_other_tests_may_not`.
