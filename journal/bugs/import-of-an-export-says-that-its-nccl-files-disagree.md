# The import of an export said that its two files for NCCL disagreed

## How it showed

An outside trial of the fixes to the import and the export found it. A scenario with `nccl.proto = "simple;allreduce:ll"` is exported, and the folder is imported. A note says "NCCL_PROTO is simple;allreduce:ll in out/nccl.env, which is used, but simple in out/nccl.conf". Both files have the whole list. The scenario itself is right.

## Cause

Commit cf424174 added `nccl.conf`. `Variables::read` in crates/config/src/import/nccl.rs compares the text up to the semicolon, and not `whole_list`.

## Fix

The whole lists are compared.

## Test

`two_files_disagree_only_if_their_whole_lists_do`.
