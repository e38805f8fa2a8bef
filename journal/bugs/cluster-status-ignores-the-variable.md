# `cluster status` ignored `FABRIC_BENCH_CLUSTER`

Its help names the variable as the default of `--cluster`. But the command looked only at the flag when it chose between a cluster's file and a local folder, and so said that there was no `cluster/cluster.toml`.

It now asks for the file as every other command does, and `--dir` still comes first. The test is `every_command_that_simulates_obeys_the_environment_and_says_where_it_runs`.
