# Adaptive flowlets all took the same port in the fluid model

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. All-to-alls with four QPs for each connection had 1.72 GB/s in the fluid model, and 6.25 to 6.4 with packets. The verdict surely chose ECMP for that reason.

## Cause

All flowlets that began in one step read the same loads, and so chose the same few ports. With packets, each choice sees the earlier ones.

## Fix

Each link counts the bytes with which flowlets begin. A flowlet comes after a drawn share of those, which have filled the least loaded ports to a common level, and it chooses among the ports up to that level. That needs no order among threads. A flowlet that begins alone chooses as before. The figure is now 6.44 GB/s.

## Test

`far_off::all_to_alls_on_adaptive_flowlets` in the tests of `fabric-sampled`.
