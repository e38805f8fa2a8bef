# A CSV was refused for a number as its title, or for a space after a quote

## How it showed

An outside trial of the imports left both as leads. Neither message named the cause.

## Cause

A number on the first line was taken for the count of an HPCC file. The check for an open quote looked for the field's text between quotes, with the space that followed them.

## Fix

A number is a count only if a record comes before any whole header. Spaces may stand on either side of a closing quote.

## Test

`as_saved::flows_are_the_same_however_they_were_saved`.
