# Open: a drawn load on several rails of a rail-only fabric is refused on some seeds

## How it showed

Of 1,200 drawn scenarios on six seeds each, two were refused on some seeds and not on others. Both are rail-only. One has a random job with a number of checkpoint servers. The other has scheduled writes,
whose servers move with those that spread loads take. The refusal names two hosts that no switch joins. Where such a load is accepted, it never reaches the network, and gets a warning.

## Cause

Ranks, and packed or scheduled hosts, fill their servers and so lie on every rail. Only a scale-up domain joins them to the other side, and nothing keeps two drawn sides in one.

## Fix

One was tried and undone. If every other way to draw the loads failed, it placed the refused table within one domain. Of 1,000 drawn scenarios on five seeds each, 29 had been refused on some seeds, and none was then.
But 74 that had been refused on all five ran too, with a load off the network, and that gave wrong passes. With 36 GB200 servers, a read from 35 random servers to host 82 takes 375 µs and fails a limit of 200 µs.
A read from 36 was moved into the client's domain, where it took 50.7 µs and passed, although 35 of its servers could have stayed where they were. A random job was likewise taken off the network for the sake of its checkpoint.
That is worse than a refusal which names the two hosts.

Only a domain can carry a checkpoint from ranks on every rail to one GPU, so no placement of that load uses the network. Refusing it on the lucky seeds too was not tried.
Listing both sides takes the decision from the seed. So does listing one side of a random or spread load, unless the other needs more hosts than a rail has.

## Test

`known-issues/scenario/drawn-load-on-several-rails-is-refused-on-some-seeds/repro` is expected to fail.
In `crates/scenario/tests/scenario/placement.rs`, `a_load_that_is_out_of_reach_where_it_was_drawn_is_not_moved_off_the_network` failed with the attempt. The attempt's own tests went with it, and its two refusals are kept in that test.
Its warning for a job that only its domain joins stays, and `a_job_that_only_its_domain_joins_gets_a_warning` covers that.

## Cost

None.

## Review

A reviewer checked the removal of the attempt's four tests. The code that draws loads is again exactly what it was before the attempt, and no test from before it was changed. Three of the four ask for what the attempt did.
The four scenarios of the second and third were tried on 12 seeds without it, and each is refused on 4 to 10. The first has the open bug's own case. So they could not stay. The fourth test's two refusals are kept as strictly, on a fabric of 36 servers instead of 54.

One removed test covered a case that the open bug's script and description did not. A read from 36 random servers to host 82, on 36 servers, is refused on 7 of 12 seeds although one side is listed. The script now has it too.
The other five seeds put 18 servers in the client's domain, with a warning. The test that replaced the attempt's pins the refusal on seed 1, so a fix must change that case into a check that the other 18 stay on the network.
No second attempt was made.
