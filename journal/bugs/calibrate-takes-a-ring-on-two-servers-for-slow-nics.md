# `calibrate` took a ring on two servers for NICs of half their rate

Found by an outside check of the calibration.

## How it showed

A healthy log, whose command had `NCCL_ALGO=Ring`, gave `nic.efficiency = 0.534` and no note.

## Cause

The test was simulated with the scenario's settings alone. The tuner took a tree, which sends about half the bytes, and the fit gave the whole difference to the NICs.

## Fix

Each test is simulated with the variables that its log shows. If the log does not show the algorithm and the time is nearer to a ring's, the test gives no efficiency. [Journal 1872](../1872-calibrating-the-test-that-was-run.md) has the rules.

## Test

`calibration::a_ring_that_the_command_forces_is_simulated_as_a_ring` and `no_rate_is_fitted_to_a_test_that_cannot_be_repeated` in the tests of the command, and `each_table_has_the_variables_of_its_own_command` in `validation`.

## Cost

Two more simulations of one large size, for each all-reduce across the network whose algorithm is not known. A tree on very slow NICs must be measured again with a known algorithm.
