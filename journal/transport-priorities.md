# Priorities on one TCP connection

With one send queue, a block waited behind everything that was queued before it. On full links that made rounds take
seconds, and the repeats of queued blocks then filled the links further. Fragments would have made this the normal case.

## What each change gains

One sender keeps 1 MiB of 516 KiB messages queued, and sends a message of 8 bytes every 50 ms. The link is a loopback with
1,500-byte packets and `tbf rate 40mbit burst 16k latency 200ms`, without added delay. Each figure is one run of 10 s.

| Variant | Delay of the small message, p50 / p99 ms |
| --- | --- |
| One queue, CUBIC | 432 / 511 |
| Chunks of 16 KiB that it overtakes | 146 / 187 |
| Chunks and `TCP_NOTSENT_LOWAT` of 16 KiB | 43 / 51 |
| Chunks and BBR, without that option | 232 / 287 |
| **Chunks, `TCP_NOTSENT_LOWAT` and BBR** | **18 / 29** |

Goodput was 38.0 Mbit/s in all five. BBR alone is worse than CUBIC here: it keeps the link's queue short, so the backlog
probably moves into the socket's buffer, where nothing can overtake it either. Loss was not measured, because this kernel lacks `netem`.

## Choices

- **The header keeps its bytes.** A message is shorter than 16 MiB, so the last byte of the old 32-bit length was always 0. It
  is now the priority, and 0 is urgent. Each bulk priority is a sequence of ordinary frames cut into chunks, so one parser reads both levels.
- **ALPN tells an older release apart.** It would close the connection at the first chunk, and might never learn of the handover
  that tells it to stop. It gets whole frames instead, which also lets catch-up answers be bulk in every protocol version.
- **A key on the frame, instead of a query.** The sequencer would need the state of 99 queues to know that a block is still in one.
  The queue drops the repeat itself.
- **One more copy for fewer records.** The frames of one write are copied into a buffer and encrypted together, so a fragment and an
  acknowledgement share a TLS record and a system call. This was not measured separately.

## What was wrong

- The first chunks had 16 KiB plus a header, so each took a second TLS record of 4 bytes.
- The bytes of an incomplete TLS record counted as framing, at 16 times the price, until the record was complete. Small kernel
  queues end most reads inside a record, so an existing test began to fail. The transport now follows the record boundaries.
- The specification removes ordered and expired fragments from every queue. b95e2f8 built that, and nothing needed it: an author
  keeps what exceeds its congestion window itself. b5bcdf3 deleted it.
