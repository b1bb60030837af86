# Following a validator's address

## Problem

Four deployments got an honest daemon slashed, or delayed a validator. Each was shown with real processes.

| Deployment | Cause |
| --- | --- |
| DNS moves to a new load balancer, and the old one answers 503 | The pool kept a connection for as long as it was open |
| Every validator moves to another port | Nothing reloaded the addresses |
| nginx with TLS and without `http2` | The client offered only `h2` |
| A name has an AAAA record whose packets are dropped | The transport dialed one random address per 10 s, so a restart took 10 to 41 s |

## Decision

The SDK has its own small pool on hyper's connections. The pool of `hyper-util` cannot do three things that are needed: retire one connection, close a
connection after a time that depends on the request, and share one dial among concurrent requests when ALPN decides the HTTP version.

- A connection compares its address with its name every two poll intervals, and at once after an error that is not the API's own. Only checking on errors
  would leave a client on an old balancer until it fails, which may be just before a deadline.
- A name that returns a changing subset of its addresses costs one handshake per check. A maximum age for connections would cost that always.
- Only TCP attempts race. Racing whole TLS handshakes would double the key exchanges of an overloaded validator. An address that accepts and then fails goes to the back.
- A dial is a task of its own. A request that is cancelled, as hedged ones are, then does not waste the validator's key exchange.
- Cleartext HTTP/1.1 is an error that names its cause. The first byte tells: an HTTP/2 server begins with a zero.

The transport has no async runtime, and the daemon has a limit on threads, so the two run their lookups differently. They share the rest in
`crates/resolver`: the last good addresses, their order, and the delay. `hickory-resolver` would bypass `nsswitch.conf`, and needs Tokio in the transport.
