# A small budget confirmed an answer on too few seeds, in silence

## How it showed

An outside check of the searches found it. With `--budget 12` an answer was confirmed on 9 seeds where the manual promises 20, and one of those 20 refutes it.

## Cause

The number of seeds was lowered to what the budget allows, and nothing said so.

## Fix

The first note says how many of the promised seeds the budget allowed, and how to go on. The outcome stays `meets`, which means that it passed on fresh seeds. Calling it `not_found` would leave every budget under about 25 without any answer, although the user chose that budget.

## Test

`an_answer_on_fewer_seeds_than_promised_says_so`.

## Cost

None.
