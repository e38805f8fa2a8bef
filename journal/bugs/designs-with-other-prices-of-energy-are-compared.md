# Designs with different prices of energy were compared

## How it showed

An outside trial of open leads showed it. The design with more parts and more power was named the cheapest.

## Cause

Only the currency, the years and the priced parts were compared.

## Fix

Another `prices.kwh` is refused too.

## Test

`designs_with_different_prices_of_energy_are_refused`.
