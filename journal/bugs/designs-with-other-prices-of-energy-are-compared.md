# Designs with different prices of energy were compared without a word

## How it showed

An outside trial of open leads showed it. The design with more parts and more power was named the cheapest.

## Cause

Only the currency, the years and the priced parts were compared.

## Fix

Another `prices.kwh` gets a note, as the manual promises for any other assumption. A refusal was tried, but designs for two sites may rightly differ in it.

## Test

`different_prices_of_energy_get_a_note`.
