# Bounding what equivocators can bring into the DAG

**Problem.** Twins were limited per source: two per position, then four a second. Ten sources could feed one validator in 110 ms what
its peers, with it as their only source, needed 474 s to fetch. And a rate is no bound: one validator added 480 MiB in a minute.

The two goals conflict. An honest validator must accept whatever another has cited, and cannot tell that validator from a Byzantine one.
These options were compared on paper, by looking for the attack on each. Only the last was built (62d95c7).

| Option | Attack |
| --- | --- |
| A larger allowance per source | f sources still feed f times what one may relay |
| A budget per equivocating author | Byzantine sources fill it first, and the twin that an honest validator cited is refused |
| Only twins that more than 1/3 of stake cites | Three honest validators of four each cite another twin, and wait for each other for ever |
| An allowance that grows during a stall | Byzantine sources get the grown allowance too, so each stall is f times the last |
| Reliable broadcast of each validator's choice, as in Aleph | A real bound, of n twins per position, for a second broadcast protocol |
| A budget per citing block, for the twins that are new | Feed the history in parts through other blocks, then cite the whole for free |
| **A budget per citing block, for its whole history by equivocators** | The cost is a property of the block, so relaying cannot raise it |

That needs all validators to know the same equivocators, so proofs are relayed. This replaced the heuristic that ended unshared exclusions.

**What remains.** An honest validator may have cited any amount before the exposure, so the budget must still grow in a stall. Starting such a stall
now takes a new exposure, or a quorum that needs an equivocator.

| Growth | Stall for 120 MiB (computed) | Per block after a minute of stall |
| --- | --- | --- |
| Square root (62d95c7) | 46 s; 14 hours for 4 GB | 136 MiB |
| **Linear, 10 MiB/s** | 12 s | 600 MiB |
| Doubling every 500 ms | 2.5 s | no bound |

I chose the square root first, for its memory. With a 16 KiB budget the simulator stalled for over 60 s (2 of the 13 failing seeds that I examined), which
made me compute the last cell of its row. One equivocator alone cannot use the growth beyond `gc_depth` blocks, since a block has one parent per author.
The real remedy is a limit on the uncommitted bytes that a validator cites per author, which belongs with flow control.

**Mistakes.**
- Costs are computed incrementally, and at first were not recomputed when a second author was exposed. A validator then waited for ever for a twin that it kept dropping.
- The 500 ms stall timer restarted whenever the budget sufficed for a moment, so the growth fell far below its rate. I first blamed the rate and doubled it, which changed nothing.
- A validator relayed the proof against itself when it fetched its own twin.
- The quota of 8 MiB per source also applied to the blocks that were needed next. A withheld chain of large blocks, with no equivocation, would have been fetched from the top
  again for every four blocks accepted. Blocks near the DAG are now bounded by position, like the DAG itself.
