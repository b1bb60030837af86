# Direct downloads

**Problem.** Nothing delivered a file. With 1 MiB of a 300 MiB file zeroed, eight of eight challenges were `answered`. Extent challenges make a named range enforceable,
but at about 60 extents a minute they take six hours for 1.5 GB. So the usual path must be a direct download that is fast, verifies every byte, says exactly which extents are
missing, and can never cost the provider a slash. [retrieval.md](../docs/reference/retrieval.md) has the result.

## What goes over the wire

| Option | Provider's work per byte | Why not |
| --- | --- | --- |
| The plain file with HTTP ranges, checked by `commitment` at the end | None | A range cannot be verified, a failure names no extent, and plain HTTP shows the file |
| One extent proof per 64 KiB | Two tree hashes, because the daemon verifies what it builds, and four calls of a worker per extent | A tree hash is two compressions per 32 bytes, four times BLAKE3. The provider would spend twice the client's CPU |
| Any range, with the paths of its first and last extent | The mask | A new proof format, with its own link to each kind of commitment, and one bad byte fails the whole range |
| The index's nodes for the range, then the leaves | The mask | It needs the index. The daemon can prove from a summary, a coarse summary or a copy, and downloads would need all of that again |
| **An aligned subtree: the proof of its first extent, then bare masked leaves** | The mask | Chosen |

The first extent of an aligned subtree is its leftmost one. So the lowest siblings in its proof are the top nodes of extent 1, of 2 to 3, of 4 to 7, and so on, and they verify the rest.
That has three consequences, none of which needed code:

- A run of one extent is exactly the proof that the ledger uses. Any new kind of commitment works as soon as its extent proof does.
- The daemon builds that proof as it answers a challenge, so it inherits the search for moved files, the copies, the summaries and the hung disks.
- A part that fails is itself an aligned subtree. Requesting it again bisects the damage down to single extents.

## Never delaying evidence

**Disk.** `ioprio_set` with the idle class was the first idea. It has no effect under the `none` scheduler or on NFS. Worse, a starved read times out, and the daemon then marks the
path as hung for evidence too. Downloads are a lane of the daemon's own scheduler instead. Stopping that lane during proofs was rejected, because 30,000 proofs keep a hard disk busy for minutes,
and customers would escalate meanwhile. It keeps one worker beside proofs and starts none beside a response.
A client that disconnects must not cancel a read either: cancelling kills the worker, and evidence from that file waits for its exit. So reads are detached tasks.

**Uplink.** The default is 500,000 bytes a second, or 4 of 10 Mbit/s. Extent challenges take 0.8 Mbit/s, or 2.4 with three copies. That default is slow on a fast link.
A rate that adapts to the validators' round trips would suit both, but it is a second congestion controller, and its mistakes are slashes. An operator who knows the uplink sets one number.

The limit sits below TLS, because a stranger can ask for a certificate chain of 4 KB at the price of one packet. Strangers get their own eighth, so that they cannot starve running downloads.
Two details would each have broken the limit:

- A bucket that lets writers go into debt keeps the debt of a closed connection. A flood of connections would have locked customers out long after it had ended. Waiters queue for the bucket instead.
- The limit counts writes to the socket. A client that stops reading collects up to 4 MB per connection in the kernel, and 64 of them can then take 256 MB at once, which is 200 s of such an uplink. `TCP_NOTSENT_LOWAT` bounds that by one quantum each.

**The validators' API.** Verifying the signature first needs the key of whichever customer a stranger names, so strangers could direct the daemon's queries. The daemon checks that it owes the slot,
then that slot's customer, and only then fetches a key. Each lookup is cached for 5 s and counts toward the rate.

## Permissions

The design had one signature over the slot, the extents and an expiry. Under plain HTTP anybody on the path could replay that until it expires, at the provider's cost.
So each request is signed, with a nonce and a lifetime of about a minute. For `provider fetch` the customer signs a long-lived permission that names the new provider, who signs the requests. A stolen permission is then useless without that provider's key.

A nonce that the server issues per connection needs no memory, but costs a round trip and does not survive a reverse proxy. The server remembers nonces instead. What it may have forgotten,
after a restart or above 16,384 requests of one signer, counts as expired, which the client cures by signing again.

## When a provider withholds

The first rule was to give up after some failures in a row. A damaged region of 100 MB would then have made the client escalate all the intact extents behind it.
Counting each refusal as progress fails the other way: the daemon searches for another copy for 1 to 2 s per damaged extent, so a lost file of 1.5 GB would take 48 minutes to give up on.
The client gives up after `--timeout` without a verified byte, and after a failure it requests random extents. So it gives up only when nearly all of the rest is bad.

After a missed challenge the client files no more for that file. The file cannot be completed, the slot is slashed only once per period, and the other files of a manifest need the quota.

## Resuming

| Option | Why not |
| --- | --- |
| Append in order, and trust the length | Requests finish out of order, a withheld extent blocks all later ones, and a power loss can leave zeros |
| A bitmap in a second file | It must be synced after the data, and it believes a partial file that somebody has changed |
| Hash the partial file against the commitment | It needs the siblings of every stored run |
| **A keyed BLAKE3 hash of each stored run, appended to the same file** | Chosen. It costs one fast pass, needs no sync before the end, and one `truncate` removes it |

## What a customer keeps

`commitment` already printed the mask key, but not the slot, which the market chooses later. Asking customers to merge two tables would have been the main way to lose a file.
`retrieve` finds the slots by commitment in the customer's events instead, so that output is the manifest.

A mask key cannot be checked against an unkeyed commitment until the whole file is there, and a wrong key would silently give a range of garbage. That was only half of the problem: a slot's own commitment and size [can be forged](bugs/commands/download-of-a-forged-slot.md), so every range needs the customer's commitment.

## Measurements

**A 10 Mbit/s uplink.** One daemon's downloads and its connections to four validators shared a `tc` class of 10 Mbit/s with a queue of 1 s. Eight downloads held all 64 connections, and five
escalations of six extents each ran with a response window of 6 s. One run each:

| `--max-retrieval-bytes-per-second` | Uplink used | From filing to the verified extent | Slashes |
| --- | --- | --- | --- |
| The default | 516 KB/s | 0.5 to 1.0 s | 0 |
| 1,000,000,000 | 1,237 KB/s | 1.3 to 5.3 s, and one challenge at risk | 0 |

**Loopback.** The target was 80% of the rate of `curl` from nginx, in 64 MiB at each end. On an idle 32-core machine, 1.5 GB took a median of 2.35 s against 1.69 s, which is **72%, and misses it**.

| Change | Gain |
| --- | --- |
| No transparent huge pages in `retrieve` | 102 to 106 MB became 68 to 72 MB, although the first were of a `dev` build |
| Buffers allocated at their full size, a mask without an allocation, and half the read buffer | 57 MB became 49 MB. The time stayed: 2.29 s before, 2.35 s after, nine runs each |
| The mask as a zip of slices | A sixth of the client's samples in a build without LTO, and nothing with it. Profiling a build without LTO pointed at the wrong function |
| Tree blocks built by assignment instead of `copy_from_slice` | Without LTO, on 3 busy cores: 3.3 to 3.6 s of user time became 2.7 s, and 4.4 to 4.8 s of wall time 3.3 to 4.2 s. Not measured with LTO |
| The server reads one piece while it sends another | Not measured |

The last two came after the run on the idle machine. That run used 3.3 cores in the client, so eight requests in flight wait more than they compute. `curl` spends nearly all its time in the kernel,
and writes to one file take the inode's lock, so the floor is probably close to its time. Untried: more and shorter requests, verifying a run while it arrives, and sending pieces through shared memory instead of the worker's socket.

The resume records could also be BLAKE3 subtrees of the mask key's hash. Their merge would check every whole file against that key without the second pass.

**Manifests.** 119 variants of two manifests, as spreadsheets and editors save them, gave no misread. Sizes such as `1.5E+03` or an ambiguous `1.500` are refused, like damaged cells, and fail only their rows.

## The final build

On a Zen 5 machine, 452f329c took 1.22, 1.23 and 1.26 s, against 1.89, 1.95 and 2.02 s for `curl`, which meets the target. The machine and two changes both differ from the runs that missed it, so the gain is not attributed.
