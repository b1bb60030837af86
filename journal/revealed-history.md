# The pause while a revealed history is relayed

**Problem.** A third of the validators stays silent for 20 rounds, and then shows 20 rounds of the largest blocks to one honest validator. That one cites them. Every
honest validator is needed for the quorum, so commits wait until it has sent the history to each of them. The pause had only been computed, as 3 s.

| Simulated: 100 validators, 1 Gbit/s, 33 attackers | Longest pause |
| --- | --- |
| 20 rounds at once (`revealed_history_pauses_a_hundred`), two runs | 4.7 and 4.8 s |
| One round in every round, one run | 0.78 s |

A fetched block has 5 KiB of payload and 3.2 KB of parent digests. 660 of them for 66 peers take 2.9 s of the link. In a trace with 31 validators the rest was duplicates: an
answer is one message, so a requester cannot tell a long transfer from silence, and asks again for the history and at the next source. Those answers then delay the sender's blocks.

**This is not solved.** The attacker owns 33 positions per round, and can always make one validator the only source of them, which costs that link 150 ms per round. A rule can
only spread that cost. These were compared on paper, and none was built:

| Option | Result |
| --- | --- |
| Cite a block only if it adds at most L bytes of old history | 33 parents add 33 L. The honest block that cites them is then over the limit for everybody |
| A total of L per own block, and the cheapest quorum when that fails | Each honest validator gets another L. The attackers' blocks at 0.9 L are then the cheapest, so the limit grows 30-fold in a round. About half of the pause remains |
| Limit the depth of the new history | Each citation adds one round of depth, so the limit rises by one per round. About half remains |
| Only the first rank cites old history | That was the [credit](reference-credit.md). It also delays the blocks of distant honest validators |
| Cite a large history once a quorum confirms that it holds it | The attackers and half of the honest stake confirm. With uneven stake that is three or four sources instead of one |
| Omit the digests that a receiver can derive | 38% fewer bytes, but each conflicting block costs a round trip |
| Relay in stripes: each peer fetches 1/66 from the victim, and the rest from the others | **It would remove the pause.** Peers must serve blocks that they cannot accept yet, and a requester needs answers in parts and a fallback for silent stripes |

Version 3 bounds the damage instead. The history has at most 5.5 MB, against 4 GB in version 2, and no deadline passes during the pause.
