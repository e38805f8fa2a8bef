# Calibrating the test that was run

## The problem

`calibrate` simulated each log with the scenario's `[nccl]`. A fit gives any difference to the nearest parameter, so a forced ring became NICs of 53%.

## What was chosen

**Variables belong to a table.** A table has those in the lines since the one before it, and those that earlier lines export. The import's reader of scripts reads them, so there is one reader. They apply to that test alone, and two tests of one calibration may differ.

**A value can be unknown.** That is so for `-x NCCL_ALGO`, for `$algo`, for two differing commands before one table, and for a table without a command after one that set the variable. If the algorithm or the protocol is unknown and the scenario does not give it, nothing is fitted to that test.

**A test that takes another path is compared but not fitted:** an algorithm that is not modelled, no NVLink, sockets, or fewer NICs than the scenario has.

**Most logs have no command.** A forced ring then looks like a tree on NICs of half their rate, and no figure of the log tells them apart. So the large size is also simulated as a ring. If that takes over 10% longer than the tuner's choice, and the measurement is nearer to it on a logarithmic scale, the test gives no efficiency.

## What was rejected

- A note beside the wrong efficiency. The fitted file is included by other scenarios, whose users never see the note.
- Fitting the efficiency to whichever algorithm is nearer. A tree on slow NICs would then be reported as healthy.
