# The import let local variables leak into the script

## How it showed

An outside trial of the imports found it. A function's `local TIMEOUT=5` overruled a later `${TIMEOUT:-22}`. It was never released.

## Cause

Every assignment lasted to the end of the script.

## Fix

An assignment belongs to its outermost subshell, or to its function if it is local.

## Test

`import_scripts::a_variable_ends_with_its_function_or_its_subshell`.
