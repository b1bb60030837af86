# Which snapshots a server keeps for downloads

**Problem.** A download can outlast the interval between snapshots, so a server must keep the one that is being read. With one pin in total, any peer displaced it.
With one pin per peer, 33 faulty peers kept 33 snapshots of 216 MB on every disk. A review found this.

The limit is now four. The question is which to evict, when faulty peers can pin every new snapshot and renew their pins. The first rows were rejected on paper.

| Eviction | Attack |
| --- | --- |
| The oldest | Four newer pins end every long download |
| The newest | Four old pins are held for ever. With a lease, an honest peer waits for up to 33 / 4 leases, and each must hold the slowest honest download |
| That of the peer that has pinned longest in total | 33 peers share the cost, so the honest one soon has the most |
| That with the least stake | The coalition has more than any small validator |
| By the trailing zeros of the index | The attacker evicts at a moment when the latest snapshot, which the victim tries next, has a low rank |
| Uniformly at random | A download of d saves survives with probability 0.8^d: 1 in 45,000 for 48 |
| **By a secret level, as in a skip list; only a newer snapshot of the same level evicts** | The expected time grows about as d log d |

In the unit test, 33 peers pin every snapshot. Over 50 seeds, with an immediate retry after each eviction:

| Saves that one download lasts | Mean saves until one completes |
| --- | --- |
| 4 | 5 |
| 16 | 81 |
| 48 | 410 |

Without an attack nothing is evicted until five old snapshots are pinned at once. A download that lasts several times 64 saves was still unlikely to complete under this attack, until [segments](segmented-snapshots.md) let it keep its progress.
