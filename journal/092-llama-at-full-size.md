# Llama 3 70B at full size

## The problem

One iteration on 2,048 GPUs should run with nothing scaled down, and the whole command should need under 4 GB. We have no measurement or other simulator that
gives its answer, so we checked it by arithmetic. The requirements in `scenarios/llama-70b.toml` come from physical bounds, and were not changed after this run.

## What it costs

This is one run of a release build, under DCQCN with seed 1 and `--threads 12`. Its digest begins c49f54c3daf6.

| | Wall time | CPU time | Peak memory so far |
|---|---|---|---|
| Simulating 11.2 billion link transmissions | 1,186 s | about 4,000 s | 528 MB |
| The whole command, with the verdict and the report | 1,276 s | 4,243 s | 635 MB |

The machine's 32 cores had a load average of 55 to 308. The run got 3.3 cores on average, and 1,504 s of its CPU time were in the kernel, where samples
showed threads yielding while they waited for each other. So these times say little about an idle machine, on which we have not measured it.

A requirement that fails makes the report do more. So we made the report again from the same tables, with a development build on 32 threads and with failing limits on
the iteration time, the exposed communication and the pipeline's time on the critical path. That peaked at 639 MB.

Memory is low because nothing is held for each of the 41.6 million messages. Ranks make their messages from [shared programs](091-programs-for-ranks.md), rows are written as the run goes,
and the report [streams long tables](039-a-flat-report.md). A ring inside one server is also [reduced to one message for each rank](089-collectives-as-nccl-runs-them.md), so 308 TB of tensor traffic are only 2.6 million messages.

The cost is on the disk. The tables take 880 MB, and near the end the folder had over 4 GB, because the run's own checkpoints keep a log of every record.
The scenario has one scheme. Further schemes or seeds that run at the same time each need their own memory and disk, and we did not measure that.

## The answer against arithmetic

| Figure | By hand | Simulated |
|---|---|---|
| Data traffic: 4.41 GB for each rank, gathered and scattered over 64 ranks, with 8 bytes of LL128's flags for every 120 | 18,977 GB | 18,979 GB |
| Pipeline traffic: 24,576 sends of 16.8 MB | 412 GB | 412 GB |
| Checkpoint: 14 bytes for each of 70.6 billion parameters | 988 GB | 988 GB |
| A rank's computation: 8 micro-batches of 219.3 ms, and the optimiser's 5 ms | 1,759 ms | 1,759 ms |
| One tensor collective: 117 MB at 371 GB/s | at least 317 µs | 329 µs |
| The all-gather of all parameters at 400 Gb/s, with headers | at least 95 ms | 109 to 114 ms, by stage |
| The iteration: 8 + 3 turns of 219.3 ms and 160 tensor collectives of 329 µs, and the optimiser | at least 2,997 ms | 3,039 ms |
| The pipeline's bubble: 3 turns | 816 ms | 857 ms in which a rank neither computes nor is in a tensor collective |

So the network adds about 42 ms, or 1.4%, to this iteration. A reader who wants to compare schemes should look at the reads and the checkpoint, or use fewer micro-batches.

Two figures are easy to misread.

- The critical path has 101 ms of the parameters' all-gather, which is more than the network adds. The first forward pass waits for that all-gather layer by layer, so the path runs through it
  and not through the computation beside it. A faster network would only put that computation back on the path.
- Of the 608 ms of exposed communication, 422 ms are on NVLink. The rank is in the last stage, so its all-gather counts too, although it would have been waiting for its first micro-batch anyway.

## What reading the report found

- It called a block of the checkpoint "the slowest message outside reads, writes and collectives". A job's messages are now a kind of their own.
- It did not say how long a job's checkpoint took. The table now does.
- It said that a port reaches only its own slice of 86.6 MB, beside a peak queue of 104 MB. Both were right, because a packet is stored in the slice of its ingress port, and the sentence now says so.

## The run again, after the fixes

A release build of c413d341 repeated it with `--threads 4`, at a load average of 300 to 750. Its digest begins 7bb1686f57cd. It took 2,320 s, with 2,877 s of CPU time and 637 MB of memory, and its folder grew to 4.4 GB.

The bytes of each kind, the iteration's 3,039 ms and the read p99 of 8.84 ms are the same. The most exposed rank is now one of the second stage, with 593 ms. The critical path has 110 ms of data collectives and 18 ms of
pipeline sends, and the slowest part of the checkpoint takes 153 ms.

## The run at commit 769c2bab

[`scenarios/llama-70b.toml`](../scenarios/llama-70b.toml) is one iteration on 256 servers of 8 GPUs with 400 Gb/s each, with tensor 8, pipeline 4 and data 64.
Storage reads of 256 to 1 go on throughout, and a checkpoint of 988 GB follows.

```sh
fabric-bench describe llama-70b
```

`fabric-bench run scenarios/llama-70b.toml` simulates it under DCQCN. With seed 1 it met all three of its requirements. These figures are those of commit 769c2bab.

| Figure | Result |
|---|---|
| Iteration time | 3.05 s. The requirement is 3.3 s, and no network can beat 2.97 s |
| Its critical path | 2.25 s of computation, 538 ms of tensor collectives on NVLink, 246 ms of data collectives and 19 ms of pipeline sends |
| Exposed communication | 722 ms, on the most exposed rank |
| Read p99 | 8.6 ms. The requirement is 11 ms, and a read takes 5.5 ms alone |
| The slowest rank's part of the checkpoint | 188 ms |
| Payload on the network | 28.3 TB: 27.1 TB for training, 0.15 TB of NCCL's flags, 988 GB for the checkpoint and 34 GB of reads |
| Messages and link transmissions | 39.6 million and 15.2 billion |
| Disk | 754 MB. [Checkpoints of the run](../docs/checkpoints.md), which were turned off, take several GB more while it runs |

It took 52 minutes with `--threads 4`, in a development build on an overloaded machine. We have not timed it on an idle one.
