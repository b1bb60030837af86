# Recovery without a timeout

**Problem.** A validator with a lost disk resumed after 3 s without a new round. Two failures followed, neither with a
Byzantine validator. Two witnesses that lost their disks one after the other both signed the promised round without the
proof, and a receipt was slashed. Three empty validators of four counted each other's answers and certified a second
history from genesis.

**Options** for one validator of four stopped and one wiped:

| Option | Result |
| --- | --- |
| Adopt the peers' promises and sign at once | Keeps that receipt, but the stopped validator may hold a block for the very round to be signed. No answer from the other two can rule that out. Rejected on paper. |
| Sign at once, and count as faulty for 20 more rounds | Within the fault model, but an honest validator knowingly risks two signatures. Rejected on paper. |
| Wait for a quorum of others | Chosen. Rounds halt until the stopped validator returns or the operators exclude it. |

**Descent.** A secured receipt assumed that an honest author's blocks descend from its earlier ones for `gc_depth`
rounds, 60 by default, while the signing floor covered 20. The first fix raised the floor to 60 rounds. That triples
the time in which a further loss halts the chain, so securing is limited to 20 rounds instead. It normally takes one or
two, and a later block gets its receipt from the commit.

**Rollbacks.** An acknowledgement is unsigned, so a peer's claim that one was forgotten is no evidence: a Byzantine
peer could use it to halt every restart. Comparing inode numbers or birth times would mistake a moved directory for a
rollback and miss a volume snapshot. A start therefore adopts the peers' promises, which cannot block it. That is no
guarantee: two witnesses that each acknowledge and roll back before any other witness sees the fragment look exactly
like two clean restarts.

The 200 ms allowance for further answers equalled the transport's reconnection interval, so a quorum of backups could miss the
one current peer. A start now waits up to 3 s for connected peers, and for all peers if the network is starting too.
In a running network it no longer waits for a peer that is down.

**`recover`.** Importing only the certified snapshot would drop up to 1,200 rounds with later certificates, and the
lost validators would sign again rounds that the survivor holds. Trusting one peer's attestations online would add a second
trust rule to catch-up. Copying the whole directory needs neither: the result is the state of a validator whose last
messages were never sent. A quorum of answers is not enough for it, since two imports and one outdated survivor
are a quorum of four. So it needs every validator that is not excluded.

On four local processes, starting from directories that b134e3c wrote, ten successive losses of two or three disks were
each recovered with `recover`. All validators were ready 0.17 to 0.37 s after their start, and the running provider was never slashed.

A repeated `init` warns and exits with 0, because its likely caller is a provisioning script, which should go on to
start the node.
