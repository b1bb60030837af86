# The author of a stream

`streams/sender.rs` turns batches into fragments and promises into receipts. Between a request and its fragment there is only the
wait for the next tick, and between the last promise and the answer only one batch verification. Merkle paths and responses are
built on the API's threads, from a tree that the fragment's digest needed anyway.

## Promises

| Option | Cost for 67 promises, from the measured 23 µs singly and 8 µs in a batch |
| --- | --- |
| Verify each on arrival | 1.5 ms per fragment, of which 23 µs delay the receipt |
| One batch when they reach a quorum | 0.55 ms, all of it before the receipt. Chosen: 50 fragments a second make CPU the larger concern |

An invalid promise spoils a batch, which is then verified singly. Its signer is verified singly for the rest of the epoch, so each
Byzantine validator can cause that once. Ignoring the signer instead would lose a witness for good after one bit error.

## The congestion window

A unit test models 100 peers at round trips of 2 to 240 ms behind one FIFO uplink, with unlimited demand.

| Uplink, Mbit/s | Utilization | Longest queue |
| --- | --- | --- |
| 40 | 100% | 201 ms |
| 100 | 100% | 179 ms |
| 1,000 | 99.8% | 170 ms |

The design sets the window to the gain times the bytes in flight whenever an acknowledgement is late. An author that was nearly idle
during one slow sync then has a window of 2 KiB, and needs five round trips to regain 64 KiB. So a window that is less than half used
does not fall below the initial one. Not shrinking it at all was rejected: a window that a burst had raised to megabytes would
outlive a link that slowed down.

The base delay is the least of the last ten pings. The least of all pings would throttle a connection for ever after its route
became 150 ms longer.

## Where the design changed

| The design said | Built | Why |
| --- | --- | --- |
| A fragment is delayed if some of its evidence is | Delayed evidence gets a fragment of its own | One hostile flag would mark the honest proofs beside it. The bound on postponement, by the share of proofs that a provider controls, would not hold |
| A response's `due_round` is bounded by the announced deadline, or else the earliest one | By the earliest one if that leaves 48 rounds, and otherwise exactly `round + 48` if the true deadline allows it | The client may not have seen the announcement yet. The lowest allowed value is covering for every client that can expect a covering receipt |
| At most 32 unlisted fragments | 64 | At 50 fragments a second, 32 last 640 ms. A longer wait for a leader would stop receipts, which need no block |
| A retry leads by at most 1,024 rounds | 1,008 | A witness measures the same 1,024 from its own DAG, which may be behind |
| A response to an unknown challenge is rejected | It waits up to 250 ms | The provider learns the challenge from one validator and answers to another, which may be a commit behind |

## Copies

At first, evidence whose request had `wait_for_commit` asked for no promise. The benchmark sends some submissions twice, once with that
flag to time the commit. When that copy reached a validator first, the SDK's copy waited for it and got no certified receipt: 78 times
in a run of 10 validators with 22,559 receipts. Any validator could have done the same to a client by replaying its request. Now all
admitted evidence is promised, and the flag only decides who gets the receipt. Afterwards the slowest receipt of such a run took 351 ms and
the p99 was 303 ms, against 755 and 322 ms in a longer run at an earlier commit.

Forwarding the same evidence twice in one round gives two fragments with one digest, which is ordered once. The second one's batches
join the first fragment, or they would hold the deadline back until they were found obsolete.
