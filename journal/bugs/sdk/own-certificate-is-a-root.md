# A validator's own certificate could issue for every host

The documents admitted it. Models that wrote none of the product listed it as a bug.

**Cause.** Every certificate of `--root-certificate` became a root, and `openssl req -x509` marks a certificate as a CA. So a validator on the path
could answer for the whole committee.

**Fix.** A certificate that names the host of a known validator is accepted only as that server's own. Treating every certificate with a
`subjectAltName` so was rejected: some private CAs have one, and their daemons would lose every validator. The certificate of a validator that
the client does not know at its start is still a root.

**Test.** `tls::own_certificate_of_a_validator_cannot_issue_another`.

**Cost.** A CA that is named after a validator's host no longer works.
