# Python's metrics held the text "inf"

## How it showed

An outside trial of the clients found it. If a read never finished, `read_p99` was a string, and the manual's first example raised `TypeError`.

## Cause

Metrics reached Python as JSON, which has no infinite numbers. An interval's ends became null there, which also lost their sign.

## Fix

Metrics and intervals are passed as floats. Verdicts and answers are JSON documents, in which "inf" becomes a number under the keys that hold figures. A scheme or a load may itself be called "inf", so other strings are left.

## Test

`test_an_infinite_figure_is_a_number` in `python/tests/test_package.py`.
