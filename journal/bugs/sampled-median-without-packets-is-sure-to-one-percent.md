# A sampled median without packets was sure to 1%

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. No window held a read, so the median was the fluid one of 38.7 ms. Its interval was 38.2 to 39.1, and packets have 28.4 to 28.8.

## Cause

A figure that no packet had tested had a spread of 0, as one has that packets confirm. The narrow widths were used whether or not it was tested.

## Fix

The narrow widths [are gone](../1731-no-narrow-widths.md). A figure that packets have not tested has the fluid model's width.

## Test

`far_off::median_of_busy_clients_under_nscc` in the tests of `fabric-sampled`. The figure is an expected failure, for [the same reason as the tail](estimates-pass-a-read-tail-where-nscc-starves-some-servers.md).
