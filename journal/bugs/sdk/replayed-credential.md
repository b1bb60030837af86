# Whoever read a credential could use up its owner's share

**Found in** the project's own records. The API is plain HTTP by default, and a handshake credential is readable even with TLS.

**How it showed.** A stranger that replayed a provider's header became that provider for the rate, stream, memory and connection limits, so the provider's own requests got `client_limit`. Replayed handshake credentials displaced 8 of its 10 handshakes.

**Cause.** A credential was a bearer token for 10 minutes.

**Fix.** A reader can show a credential only after its owner, and cannot sign a later one. So a validator keeps the time of each account's latest credential, and who showed it first: an address, or with a new header one connection.
Anybody else who shows it stays in the share of its own address. A later credential takes the account from all other connections, which also evicts a thief that came first after a restart. The SDK signs later credentials for each connection.
Repeated handshake credentials get a limit of their own, apart from first uses.

**Rejected.** Signing a nonce of the connection changes a signed format, and costs a round trip in which a connection flood can displace the connection. A separate share per address would let one account multiply its share.

**Tests.** `replayed_credential_does_not_use_its_owners_share`, whose second case is the former expected failure, `replayed_credential_takes_no_share_from_a_gateway`,
`replays_of_a_handshake_credential_do_not_displace_its_first_use` and `each_connection_gets_later_credentials_with_the_time_of_the_network`. There is no script.

**Cost.** If two SDK processes or two addresses use one key at once, only the one with the latest credential has the account's share, and the other has that of its address. A gateway's repeated credentials are now verified, one in 32 requests.
Somebody who can delay the owner's packets can still be first each time, and so leave the owner its address's share.
