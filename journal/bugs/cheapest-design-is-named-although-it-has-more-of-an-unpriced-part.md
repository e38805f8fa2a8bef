# A design with more of an unpriced part was called the cheapest

It was found by an outside check of searches.

## How it showed

It had 64 optics for 16, and any price above 194 turned the answer.

## Cause

Only the kinds of part without a price were compared.

## Fix

No design is the cheapest if some price could make it the dearer, and the answer names the missing key. Refusing such designs would also refuse those whose answer no price can turn.

## Test

`a_design_with_more_of_an_unpriced_part_is_not_called_the_cheapest`.

## Cost

`cheapest` is null in more cases.
