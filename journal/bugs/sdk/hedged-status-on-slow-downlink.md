# Copies of a large certified status filled a sufficient downlink

**Found by** a model that wrote none of the product. With 8,000 open challenges, 13 validators and 3.5 Mbit/s, a daemon made 140 status requests and 40 restarts of its stream, and about 6,000 slots were slashed with no fault.

**Cause.** The status check asked another validator after each hedge delay while the 0.8 MB were arriving, and cancelled none. Each change of the stream's source repeated all open challenges.

**Fix.** The host tells the policy which connections are delivering. That is measured per connection, because a status can wait behind stream events in one socket. For 3/4 of a poll interval, a copy that
passes 32 KiB is cancelled while an earlier validator is delivering. Superseded copies are cancelled too, early checks pause in proportion to the status's size, and a stream starts at the certified `opening_count`.

**A first version was wrong.** It deferred the next query instead. A model that wrote none of the fix padded one validator's status, which delayed a daemon's start by 11 s, past the 100 rounds that are promised to suffice.
Cancelling wastes what is already in flight, but a small status always passes.

The same tester then showed that 1 Mbit/s with 7 validators still cost 7,000 slots. The stream alone needs 29 s of that link for what a status says in 7 s. Its delay made validators look silent, and each change of its source replayed it.
A session now closes its stream after 256 events that it cannot use, until the next status, and does not take a validator that is delivering for silent.
That alone still lost 7,616 slots: after 11 s all copies of a wide query ran, and validators whose answer was arriving were asked again. Now each 11 s admit one more copy, and the check pauses once more than 1/3 of stake has begun a large answer.

The sockets then showed the largest cost: each cancelled transfer left 300 to 400 KB in the validator's kernel, 16 s of that link in all. API sockets now have `TCP_NOTSENT_LOWAT`, like those of peers. A smaller or adaptive HTTP/2 window
in the client was rejected: the first slows long answers from distant validators, and with the second one unread stream blocks its whole connection.

One run of three still lost 4,187 slots. A stream that is slow enough causes no unused events, so it kept half of the link; events now also count while a status is late. And the daemon's account check fetched each large status
again; above 1,000 open challenges it now does so once per half response window. Four runs of four then lost nothing, with 5.4 MB received.

**Tests.** `stream_yields_the_link_to_a_late_status`, `large_status_is_fetched_again_once_per_interval`, `burst_closes_the_stream_until_the_next_status`, `large_statuses_on_a_slow_link_gain_one_copy_per_transfer_interval`, `large_status_that_is_arriving_cancels_large_copies_for_a_bounded_time_and_delays_no_query`.

**Script.** 0 of 8,000 slashed, with 5.1 MB instead of 28.6. The socket option has no test of its own. The control passes.

**Cost.** Each validator that is asked first and sends junk can delay a status above 32 KiB, which is about 300 open challenges or 250,000 slots, by 3/4 of a poll interval.
With over 1,000 open challenges, the daemon's warnings can be 30 s late.
