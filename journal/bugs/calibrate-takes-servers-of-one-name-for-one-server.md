# `calibrate` took two servers that print one name for one server

Found by an outside check of the calibration.

## How it showed

Two ranks, both `on localhost device 0 [0x18]`, gave `servers.scale_up_rate = "188Gbps"`, which was the network's rate.

## Cause

Ranks were grouped by the name alone, which nccl-tests cuts at its first dot (`getHostName` in `src/common.h` at 2aba2b0).

## Fix

NCCL refuses two ranks on one GPU ("Duplicate GPU detected" in `init.cc`), so the *n*th time that a device and bus come under one name is the *n*th server of that name. That also holds for ranks that were dealt out in turn.

Older releases print no PCI domain. Where each GPU has a domain of its own and each rank sees one GPU, every line can then say `device 0 [0x00]` within one server. So the buses 0 and 1 prove nothing. Such ranks are grouped by name, and if they all have one name, nothing is fitted to the test.

## Test

`a_gpu_that_comes_again_under_one_name_is_in_another_server` in `validation`.

## Cost

None.
