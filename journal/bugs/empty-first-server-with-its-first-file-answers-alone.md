# An empty first server with its first file answered as a cluster of its own

## How it showed

A cluster grew from one server to three. The first lost its disk, and started with the file that `cluster setup` had written, while the others were paused. It said that there was no such run of a result that had been saved.

## Cause

Its file, its folder and its command were those of a new cluster's first start.

## Fix

Servers whose folders are all empty wait. A cluster begins once, by [an act of its own](../940-a-first-start-is-an-act-of-its-own.md).

## Test

`an_empty_first_server_with_its_first_file_waits_for_the_added_ones`, and those in `cluster/first_start.rs`.

## Cost

An operator who copies the servers' files to their machines must run `cluster init` once.
