# Exported protocols were invalid in nccl.conf

## How it showed

An outside trial of the import and the export found it. A quoted list of protocols was offered for a file in which NCCL keeps quotes.

## Cause

One file served both a shell and NCCL.

## Fix

The export also writes `nccl.conf`, without quotes.

## Test

`a_list_of_protocols_is_quoted_only_for_a_shell`.
