# An interleaved stage summed all its gradients at the end

## How it showed

A review of the loads against Megatron-LM found it. With four virtual stages, a later stage had one reduce-scatter of 8.03 GB after its last backward pass.

## Cause

Buckets treated all the layers of a stage as one run.

## Fix

Each virtual stage has its own buckets, and only the model's first is divided.

## Test

`jobs::each_virtual_stage_has_a_bucket_and_only_the_models_first_has_more` in the tests of `scenario`.

## Cost

A stored scenario of an earlier version is read with `parallelism.buckets_per_virtual_stage = false`, so it repeats its run.
