# A window from the start kept every message inside a domain

A sampled run at 1% had reached 11.3 GB after 70 s, where packets took 9 s and 0.12 GB. An outside check of the limits on memory and time found it.

A window that begins at time 0 kept every record, in case it turned out to hold the whole run. Here 12.9 million messages stayed inside scale-up domains. It now keeps at most 2¹⁹ records that other windows drop. Beyond that it drops them too, and does not count as the whole run, which can only widen an interval. The count is the same in every placement.

The run now ends within 0.53 GB. The window still simulates each of those messages where a packet run tallies them, so the script took 39 s on a busy machine, and the time left still does not show that window.

The test is `a_window_from_the_start_does_not_keep_every_message_inside_a_domain`.
