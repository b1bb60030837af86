# A command downloads a list from nearly every validator on a slow link

**Fixed in part.** Found by a model that wrote none of the product.

**Symptom.** With 10 validators and a downlink of 1 Mbit/s, `market assign` for a provider with 10,000 slots takes 148 s and 18 MB, where 4 copies of the list have 8 MB.
At 256 kbit/s and 3,000 slots it sometimes fails with "do not give the same answer", and applies nothing. Release 0.3.0 failed there in every run.

**Cause.** `seek_agreement` asks one more validator after each 500 ms without a complete answer. The copies share the link, so some wait 10 s for a frame and time out.

**Failed attempt.** The SDK reported whether a validator was in the middle of a body, and no further copy was requested while such validators had more than 1/3 of stake.
One of them is honest, so liars cannot prolong that wait. It passed the test below, in which each validator has a link of its own.
On one shared link with a queue of 200 ms it gained nothing: 145 s and 18.1 MB against 148 s and 18.4 MB, and the run at 256 kbit/s still failed in 1 of 2.
A trace showed why. The HTTP library delivers whole frames of 16 KiB, so the client saw no byte for the first 1.5 s at 256 kbit/s, and had asked all 10 validators after 3.5 s.
At 1 Mbit/s it stopped at 7. The change was not kept.

**Second failed attempt.** The same rule with bytes counted at the socket passed the test too, and again gained nothing on a shared link: 148 s and 18.3 MB. TCP starves single
connections for seconds, so the validators that were sending rarely had 1/3 of stake at one moment.

**Fix.** Only the sum of the transfers is judged. While it advances, no further copy starts until the first answer. That answer shows the size and the link's rate, and the others get
twice the time that follows from them. A transfer that times out on a busy link is repeated once, after the others. The SDK's limits on a transfer's time also grow with the number of
validators that are sending, because an agreement among 100 validators needs 34 copies.

| 10 validators on loopback, one `htb` class with a queue of 200 ms | Before | After |
| --- | --- | --- |
| 1 Mbit/s, 10,000 slots, BBR | 143 s, 17.7 MB | 94 s, 11.6 MB |
| The same with Reno | 157 s, 19.5 MB | 110 s, 13.6 MB |
| 256 kbit/s, 3,000 slots | Fails | Fails |

**Still open.** At 256 kbit/s that queue holds four packets and drops about 80% of all, and single transfers stall for more than their timeout of 10 s. The command then applies nothing.
Its expected failure is `known_issue_list_times_out_on_a_downlink_that_stalls_competing_transfers`, whose proxy stalls lists only while they overlap.

**Both tests had stopped testing.** `market assign` later asked only for the slots of its rows, so neither proxy saw a list. One test had only an upper bound, and the other allowed its failure without requiring it.
They now run `provider index`. The first counts at least three copies, and the second must fail.

**Untried.** Ask all but one validator for a digest of the list, which would remove the copies that agreement needs.

**Tests.** `slow_list_is_not_fetched_from_every_validator`, which was an expected failure, and `answers_of_many_validators_at_once_get_more_time_than_one`.
