# `calibrate` counted a slow NIC twice

## How it showed

An outside trial of the imports found it. Latencies of 600 ns at an efficiency of 0.6 were fitted as 2,400 ns.

## Cause

Latencies were fitted first, at an efficiency of 1.

## Fix

Once an efficiency is found, the other settings are fitted again with it.

## Test

`a_slow_nic_does_not_count_as_latency_too`.

## Cost

A fit that finds an efficiency goes through its other stages twice.
