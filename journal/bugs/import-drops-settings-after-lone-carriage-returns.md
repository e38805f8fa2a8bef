# The import dropped settings after lone carriage returns

## How it showed

An outside trial of the fixes to the import and the export found it. A file has a variable, a comment and `export NCCL_IB_TC=160`, each ended by a carriage return alone. The comment hides the rest of the file. The import exits with 0 and puts RoCE on priority 3, and no note tells of the lost line. A shell would not run such a file as it was meant either.

## Cause

crates/config/src/import/shell.rs and shell_text.rs end lines only at a line feed, but take a carriage return for white space before a comment.

## Fix

In a host's file that has no line feed before its end, carriage returns end the lines.

## Test

`lines_may_end_in_lone_carriage_returns`.
