# The import cut a list of NCCL's at a space

## How it showed

An outside trial left it as a lead. `NCCL_ALGO="ring; allreduce:tree"` was imported as `ring`, without a note.

## Cause

A script is divided into words at spaces, even in quotes.

## Fix

A list in quotes is read whole. NCCL's `parseList` does not trim spaces, so the list is refused with its line, as any other unknown name is.

## Test

`a_list_with_a_space_is_refused_as_nccl_refuses_it`.

## Cost

None.
