# A deleted run is served again after a rescue

## How it showed

An outside check of the servers found it. A cluster went on from an old disk with `--last-survivor`, did a run again and deleted it. Its servers restarted, the absent one returned, and the run was listed as finished.

## Cause

A deletion takes a result that it has not seen only while most of its witnesses still run.

## Why it is open

The disks are then the same as if the result had been saved after the deletion. [Journal 1704](../1704-a-deletion-that-no-disk-can-order.md) has both histories, and why no clock can decide between them.
Any fix would risk that later result.

## Test

The bug's script is expected to fail.
