# New keys left a permit with which `init` began an empty cluster

## How it showed

An outside check of the operator's tools found it. After the manual's steps for new keys, all servers started without their disks. Plain `init` began an empty cluster, which denied a saved result.

## Cause

The second `setup` wrote a permit for a first start, and nothing used it up.

## Fix

The permit names the prefix that its `setup` drew, and a server with another prefix does not begin on it. The server decides, since the operator may have edited only its copy of the file.

## Test

`the_permit_of_new_keys_does_not_begin_the_cluster_whose_prefix_they_were_given`.

## Cost

A new cluster whose prefix was edited needs `init --force`. A permit that an earlier release wrote names no prefix.
