# Loads that shared a tag borrowed the width of halls

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. All-to-alls back to back surely passed at 81.7 GB/s where packets have 59.9 to 66.9, once a second job with long computation had the same tag.

## Cause

The share of an iteration on the network was taken from the tag's worst collective and its worst iteration, which were of different jobs.

## Fix

The narrow widths [are gone](../1731-no-narrow-widths.md). That share now only tells whether collectives overlap, so that windows do not test them. A tag of unlike jobs counts as overlapping.

## Test

`far_off::unlike_jobs_with_one_tag` in the tests of `fabric-sampled`. The figure is an expected failure, as that of [all-to-alls back to back](back-to-back-collectives-get-the-widths-of-halls.md) is.
