# Tensor and context groups gathered too little

A review against other systems' sources gave three leads.

## How it showed

- Around experts, a tensor group gathered the activations once. Megatron-LM's dispatcher gathers after its all-to-all, and so gathers every routed copy: twice as much for Mixtral, and eight times for DeepSeek-V3.
- A context group gathered keys and values only in the forward pass. Transformer Engine keeps a rank's own, and gathers again in the backward pass, so a third of that traffic was missing.
- With `tensor = 16`, a rank of Llama 3 exchanged half a head. Megatron-LM gives it a whole one.

## Cause

Each size was that of the tokens, divided evenly and counted once.

## Fix

All three follow those sources, as public copies and ports of them show. The first also holds under `routing.once_per_server`, for which no source was compared.

## Test

`a_tensor_group_gathers_every_copy_of_a_token_that_its_experts_get` and `tensor_parallelism_does_not_divide_a_head_of_keys_and_values`. Two tests of context parallelism had pinned one all-gather for each layer, and now demand two.

## Cost

Digests change for jobs with `context` above 1, or with experts and `tensor` above 1. No shipped scenario has either. A stored scenario of an earlier version is read with `parallelism.gathers_copies = false`, so it keeps its traffic.
