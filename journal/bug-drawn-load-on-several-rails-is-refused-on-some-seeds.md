# A drawn load on several rails of a rail-only fabric was refused on some seeds

## How it showed

Of 1,200 drawn scenarios on six seeds each, two were refused on some seeds and not on others. Both are rail-only. One has a random job with a number of checkpoint servers. The other has scheduled writes,
whose servers move with those that spread loads take. The refusal names two hosts that no switch joins. Background traffic on few servers had the same flaw, and so had a job without NCCL's schedule whose ranks
are on several rails or have no NIC.

## Cause

Ranks, and packed or scheduled hosts, fill their servers and so lie on every rail. Only a scale-up domain joins them to the other side, and nothing kept two drawn sides in one.

## Fix

If every earlier way to draw the loads fails, `pool::list_in_a_domain` places the refused table within one domain, and the loads are drawn again as if those hosts had been listed. That is repeated for each table
that is refused. The hosts of packed loads are left alone. A job that shares a domain, and whose ranks the network does not join, gets a warning, as other loads do.

Of 1,000 drawn scenarios on five seeds each, 29 were refused on some seeds, and none is now. Another 74 were refused on all five, and are now accepted on all, each with a warning. For every seed that was accepted before,
`describe` printed the same, apart from the new warning.

## Test

In `crates/scenario/tests/scenario/placement.rs`, `a_drawn_load_that_only_a_domain_can_carry_is_put_in_one_on_every_seed` failed first, and the bug's script exits with 0.
Drawn scenarios showed three flaws in the first version of this fix. `more_clients_than_one_rail_has_reach_their_one_server_on_every_seed` failed first for one, and
`a_job_that_is_put_in_a_domain_leaves_its_checkpoint_and_scheduled_loads_where_they_belong` was written with the fix of the other two. `a_load_is_not_put_in_a_domain_that_no_seed_would_give_it` keeps two refusals.

## Cost

A seed that was accepted is placed as before. A load that was refused on nearly all seeds now runs without reaching the network, and only its warning says so.
The warning for jobs is also given to packed or listed ones that it is true of.
