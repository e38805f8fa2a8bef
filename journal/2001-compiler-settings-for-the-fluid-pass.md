# Compiler settings gain nothing on the fluid pass

The pass is bound by its instructions and its mispredicted branches, and it calls the model across crates. So we expected 5% to 10% from link-time optimisation or from newer instructions. [Journal 035](035-allocator-and-builds.md) had tried those only on packets.

The cells are CPU-seconds of `crates/fluid/examples/pass.rs` at acded0ee, on a small hall with the mix of `hall-crowded`. The three builds ran side by side, three times, on a busy machine. Their hashes were equal.

| Scheme | As released | Fat LTO | `target-cpu=x86-64-v3` |
|---|---|---|---|
| `dcqcn` | 3.09, 3.12, 3.34 | 3.11, 3.14, 3.19 | 3.02, 3.12, 4.21 |
| `hpcc` | 4.41, 4.47, 4.87 | 4.40, 4.46, 4.47 | 4.25, 4.46, 4.64 |
| `trimmed` | 1.21, 1.21, 1.31 | 1.20, 1.25, 1.25 | 1.24, 1.27, 1.58 |

Neither was taken. The hot functions are already marked for inlining, and little of the pass can use vectors.
