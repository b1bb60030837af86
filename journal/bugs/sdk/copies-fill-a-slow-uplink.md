# On a slow uplink, a daemon's own copies got it slashed

**Found by** a model that wrote none of the product, in two forms.

**How it showed.** With 60 extents a minute (0.52 Mbit/s) on an uplink of 0.9 Mbit/s, daemons sent up to 2.6 times their bytes, and 10 of 35 were slashed. On 96 kbit/s, responses waited behind proofs and their copies, and 6 of 44 were slashed.

**Causes.**
1. The queue of the own link looks like a slow or silent validator. Copies needed no budget after 3 s or after any earlier copy, and the window counted a batch only once. So each copy caused the next.
2. The window began at 512 KiB, which is 44 s at 96 kbit/s, and responses shared it with proofs.

**Fix.** Every send beside an open request takes room in bytes, except the fallback's. The room is half of the window. An answer within 500 ms frees it, because the link then has no queue, and otherwise time frees it at an eighth of the measured rate.
So copies cannot fill the link, and a validator that never answers cannot hold the room. A large batch is not copied within four times its own transfer time. Proofs take no room from responses, and the window begins at 128 KiB.
A batch without room requests no load tables, which had cost connections and had marked healthy validators as failing.

| Rejected on paper | Why |
| --- | --- |
| Count copies in the window until they are answered | Faulty validators would close it by never answering |
| No copy while first sends are queued | A censor would hold a response for as long as the proofs take |
| Ask the kernel whether the original has left | A faulty validator can withhold its acknowledgements, and a proxy hides them |

**Tests.** `copies_leave_the_extents_enough_of_a_link_of_800_kbit` and `response_leaves_at_once_beside_proofs_that_fill_a_link_of_96_kbit`. The randomized tests with censors pass unchanged.
The first version of the former used token evidence for extents, which no receipt covers, and so measured the copies after plain receipts instead. Those follow an answer, so they take no room, and there are at most three.

**What failed.** A first window of 64 KiB failed the simulator's `many_sessions_at_ten_times_the_cpu_capacity_miss_nothing`: five seeds had a mean of 1.85 sends per proof, against 1.59 with 128 KiB and 1.58 with 512.
With 128 KiB, our model of 96 kbit/s then had 26 s of queue, because the room was freed at the rate of that guess. It now follows receipts alone. The model has 13 s of queue, and sends 1.03 to 1.17 bytes per byte of an extent.

**That first fix let censors stop extents.** A model that had not written it asked for a test with a new session, extents and censors, and none of 45 extents was confirmed. Without a receipt the rate is unknown, so each copy cost 16 s, while the two withheld extents filled the window.
An extent now needs no room while no extent has had a receipt since its last send, within the earlier limit of three open requests. `extents_of_a_new_session_pass_a_censoring_third_in_time` then has at least 10 s of 28.5 to spare.

**Cost.** A session's first burst above 128 KiB takes one more round trip. A session leaves a validator that withholds an extent after up to 2.5 s instead of 350 ms. The fallback is unchanged.
The limit is per session, so the sessions of a gateway still share only the [window per connection](../../connection-window.md).

**A long path was taken for a queue.** The same model found that with the smaller first window, a third of 60 extents were missed at a round trip of 2 s. The window's target now grows with the lowest ping above 350 ms (`long_round_trip_is_no_queue`), and its script misses none.
