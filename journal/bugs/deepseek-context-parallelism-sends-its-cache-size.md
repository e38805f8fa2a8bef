# DeepSeek's context parallelism sent the size of its cache

## How it showed

A review of the loads against Megatron-LM found it. Each layer gathered 37.7 MB, where the expanded keys and values have 2,684 MB.

## Cause

The preset had one width, that of the compressed cache.

## Fix

It has 128 × (192 + 128) numbers for training, and 576 for the cache of inference.

## Test

`jobs::deepseek_exchanges_its_expanded_keys_and_values_in_training` in the tests of `scenario`.

## Cost

A stored scenario of an earlier version is read with `model.kv_width = 576`, so it repeats its run.
