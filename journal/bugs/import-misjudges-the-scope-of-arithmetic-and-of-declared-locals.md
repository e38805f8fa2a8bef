# The import misjudged the scope of arithmetic and of declared locals

## How it showed

An outside trial of the fixes found it. It came with one of them, and was never released. 

## Cause

`(( ))` was taken for a subshell, and an assignment was local only beside the word `local`.

## Fix

Arithmetic is no subshell, and a variable stays local to the end of its function.

## Test

`import_scripts::a_variable_ends_with_its_function_or_its_subshell`.
