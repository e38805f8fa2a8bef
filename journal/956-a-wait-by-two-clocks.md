# A client's message waits by two clocks

[A message failed early](bugs/message-fails-for-an-outage-from-before-it-was-sent.md) because its wait was measured only by the simulated clock, which hurries after an outage.

## The choice

The clock can outrun the pace when a NIC returns, when parts meet, and when a journal is later than the clock. The time without a link was also added whole to each wait, even to one that began later.
So one rule covers them all: a wait is the lesser of the simulated time, with the time without a link, and the process's waking time multiplied by the pace.
Each message is stamped with the waking time when it is first seen to be accepted. The stamps are not stored, since a restart begins every wait afresh anyway.

Two other ways were considered and not built:

- Excusing every lag, and not only one of over 4 s. Connected nodes always lag a little, so some threshold would remain, and with it some error.
- One clock that follows the simulated one at no more than the pace. It must carry a debt to absorb jitter, and a message could then fail early in simulated time.

The scenario's load is unchanged. Its messages come due in simulated time, so an outage after that time is truly part of their wait.

## Results

| | 8e71031c | Now |
|---|--:|--:|
| The script's message, with 5 s to give up, fails after | 2.1 s | 5.0 s |

At a load average of 700 the script showed nothing in either program (6.3 s and 5.9 s), probably because the fabric fell behind its pace. So the test with real processes can miss the bug on a busy machine, and two tests of the state machine pin the rule exactly.

The outside check's part `impatient` ran once on seed 9554, for 300 s. It had 43 faults and kept all 29 promises, and its judge caught every forgery.

## The prober's race

The check's prober chose a message with `heard and choice(heard)`. For an empty list that gives the list itself, which another thread then fills, so the prober sent a malformed request.
It now takes `None`. It draws the same numbers and sends the same well-formed requests, and the judge is unchanged.

## The tests of the live fabric

Of 186 tests, 183 passed unaided on an overloaded machine. Two ended because the machine could start no more threads or processes, and passed when they were run once more.
`a_replaced_nic_that_wakes_up_stops_and_overwrites_no_backup` hung, because a bystander, host 3, had ended a second after its start with nothing in its log. The NIC rightly waited for it, and the test passed once that host was restarted by hand.
Another run of the suite was being killed at about that time, but it is not proved that this ended the host.
