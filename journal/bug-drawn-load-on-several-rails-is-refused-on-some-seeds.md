# Open: a drawn load on several rails of a rail-only fabric is refused on some seeds

## How it showed

Of 1,200 drawn scenarios on six seeds each, two were refused on some seeds and not on others. Both are rail-only. One has a random job with a number of checkpoint servers. The other has scheduled writes,
whose servers move with those that spread loads take. The refusal names two hosts that no switch joins. Where such a load is accepted, it never reaches the network, and gets a warning.

## Cause

Ranks, and packed or scheduled hosts, fill their servers and so lie on every rail. Only a scale-up domain joins them to the other side, and nothing keeps two drawn sides in one.

## Fix

None has been tried. [The fix for a listed side](bug-load-of-a-gpu-without-a-nic-is-refused-on-some-seeds.md) takes the domain from the list. Here a domain would have to be chosen, against the placement that was asked for.
Listing one side of a random or spread load, or both of a scheduled one, avoids the refusal.

## Test

`known-issues/scenario/drawn-load-on-several-rails-is-refused-on-some-seeds/repro` is expected to fail.

## Cost

None.
