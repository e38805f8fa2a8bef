# Counting a plug-in's instructions

A call may execute a million instructions. wasmi's fuel stood for that count, and it stopped a call of about 15,000.
wasmi 2.0.6 charges a function, a `loop`, an `if` or an `else` for its whole body on entry, with any `block` in it. clang compiles a branch to a `block` and a `br_if`.

| Option | Outcome |
|---|---|
| Raise the limit | Not built. The excess is the size of the skipped code times the turns of the loop, so no factor covers it |
| Make every operator free but `nop`, and begin each basic block with a `loop` of as many | Not built. wasmi's table of costs has a field for each operator and no way to clear them all, and the count would rest on where its translator charges |
| Keep the fuel, and repeat a call that runs out of it in a second module that counts | Not built. It would keep today's speed, but needs two instances for each thread, and the second would hardly ever run |
| **Rewrite the module so that each basic block adds its length to a global** | Chosen. The count is exact and does not depend on the interpreter |

The counter is tested at the start of each function and of each turn of a loop, after each call, and once more when the handler has returned.
The costs are wasmi's: instructions that only give structure are free, and 64 bytes of a copy count as one. So a law that kept the limit under the fuel still keeps it.

Each basic block costs four more instructions. In a development build on a busy machine, `starter` under `dctcp.c` took 0.21 and 0.29 s of CPU with the counter, and 0.26 and 0.27 s with the fuel.
That is too noisy to show a difference, and the figure for Kestrel in docs/plugins.md was not measured again.
