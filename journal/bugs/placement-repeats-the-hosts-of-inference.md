# `placement.csv` repeated the hosts of inference

An outside trial of designs and advice gave the lead.

## How it showed

Each row came once for each length of prompt.

## Cause

Each length is a load of its own, with the same tag and hosts.

## Fix

Each row is written once.

## Test

`a_host_of_inference_is_listed_once_for_all_lengths_of_prompt`.

## Cost

None.
