# A SimAI topology of A100s got the tuner of a Hopper

Found by an outside check of the tuner against NCCL's source.

## How it showed

An all-reduce of 128 MiB on two servers got a tree and 237.42 GB/s, where `[servers]` with `gpu = "a100"` gives a ring and 189.55 GB/s.

## Cause

The reader skipped the type of GPU on the first line.

## Fix

That word chooses the architecture. SimAI's types are A100, A800, H100, H800 and H20, and Blackwell's names are known too. Any other gets a warning.

## Test

`simai_topology::the_type_of_gpu_chooses_the_limits_of_nccls_tuner` in the tests of `scenario`.

## Cost

The digests of collectives on such a file change, unless it names a Hopper.
