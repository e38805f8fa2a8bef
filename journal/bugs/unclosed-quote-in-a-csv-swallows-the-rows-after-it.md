# An unclosed quote in a CSV swallowed the rows after it

## How it showed

An outside trial of the imports found it. Of 16 flows only the first was simulated, and the run passed.

## Cause

The `csv` crate ends a quoted field at the end of the input, or at any later quote.

## Fix

A field that spans lines must stand in the file exactly as a writer would quote it. That also catches two stray quotes in different rows, and one in the header. A stored run's file still opens.

## Test

`a_stray_quote_is_refused_and_swallows_no_row`.
