# Where the time of the main job goes

## The question

The main job at full size is `run hall-16k.toml --engine sampled --seeds 3`, which is twelve runs and their verdict. Its goal is 20 minutes on one machine of 32 cores, and it has never ended on one without an interruption.
How long does it take, how far is that from the hardware's limit, and are the cores busy, waiting or left idle by a tail? The answer needs 32 cores that do nothing else for most of an hour, so it is asked of a borrowed machine.
