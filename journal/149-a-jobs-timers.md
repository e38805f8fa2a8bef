# A job's timers

## The problem

Every QP had a timeout of 67 ms and gave up after 1 s. NCCL gives its QPs 4.29 s and seven retries (`transport/net_ib/connect.cc`). Two wrong answers followed.

- A flap of 2 ms cost an all-reduce 67.5 ms. With NCCL's defaults it costs 4,295 ms.
- An export wrote `NCCL_IB_TIMEOUT=14`, whose eight tries end after 0.54 s, for a run that had survived a flap of 0.8 s.

## Options

1. **Give every QP NCCL's timers if the scenario has a job.** Then adding a job changes what a storage read does, and senders of flows lose their 1 s.
2. **Give NCCL's QPs timers of their own.** The application chooses them in the verbs API, so this is what hardware does. We chose it.

A QP already knew whether its channel is NCCL's, so `Settings::timers_of` picks by that. Transfers on NVLink wait as long as the job's QPs do, or a frozen GPU would still fail a job after 1 s.

The key is `nccl.rto`, a duration like `nic.rto`, and not the variable's exponent. A sweep can then try any value, and one rounding serves both keys.

**Scenarios that set the NIC's timers** keep them for their jobs too. We considered mixing them key by key, but `nic.rto = "200us"` with eight tries would give up after 1.6 ms, where it waited for 1 s.
Every resolved scenario sets those keys, so stored runs keep their meaning with no further code.

**Counting tries.** It is not enough to set `give_up_after` to eight timeouts. Our senders make a last try just before their time is up, and shorten their timeout when they starve. A job would then survive
34.2 s, although a real NIC's last try is at 30.1 s. So NCCL's QPs do neither. A test has a job survive 30 s and fail at 31 s. They still look for another path after two timeouts, as every sender does.

## The export and the import

An export writes the job's timeout and retries. If jobs had the NIC's timers, rounding gives them the nearest timeout with eight tries, says when they now give up, and puts that in `rounded.toml`.
Collectives of the other schedules get NCCL's defaults, beside the warning that they were not simulated as NCCL runs them.

An import applies `NCCL_IB_TIMEOUT` and `NCCL_IB_RETRY_CNT` to jobs alone. That removed the special case for an export's own files. A timeout of 0 or over 31 means never, and becomes the longest.

## What it costs

A fault that never ends now takes 34 s of simulated time to fail a job. With an endless pause storm on 16 GPUs, a run took 1.8 s of CPU time in place of 0.2 s, and its folder stayed under 5 MB.
No shipped scenario has a job and a fault, and `starter` keeps its digests.
