# Copies of a large certified status filled a sufficient downlink

**Found by** a model that wrote none of the product. With 8,000 open challenges, 13 validators and 3.5 Mbit/s, a daemon made 140 status requests and 40 restarts of its stream, and about 6,000 slots were slashed with no fault.

**Cause.** The status check asked another validator after each hedge delay while the 0.8 MB were arriving, and cancelled none. Each change of the stream's source repeated all open challenges.

**Fix.** The host tells the policy which connections are delivering. That is measured per connection, because a status can wait behind stream events in one socket. The check then waits, but at most 3/4 of a poll
interval, after which it goes wide. Superseded copies are cancelled, early checks pause in proportion to the status's size, and a stream starts at the certified `opening_count`.

**Test.** `status_that_is_arriving_defers_the_next_query_for_a_bounded_time`.

**Script.** 0 of 8,000 slashed, with 10 status requests and 8.4 MB instead of 28.6.

**Cost.** A validator that sends junk can delay the wide query from 1.5 to 1.75 poll intervals.
