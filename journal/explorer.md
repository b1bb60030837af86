# The explorer

**No build step.** The page is plain JavaScript modules embedded in the binary, so `cargo install` needs no
Node.js. Its JSDoc types are generated from docs/openapi.json, which a Rust test keeps equal to the handlers.
A renamed field therefore fails `tsc`. Elements are built from text nodes, and the policy requires Trusted
Types, so a validator's name cannot become markup.

**Proofs against time.** Checkpoints have no proof count, and samples taken in the browser would leave the
chart empty when an operator opens it during an incident. The node keeps two hours of one-second samples
(230 KB). The same samples give the estimated deadline, as a median, so that one stall does not distort it.

**What the browser test got wrong.**

- It expected 90% of stake in a certificate when 90% was running. A certificate is complete at the first
  quorum, here 70%.
- It expected exactly 60,000 missing proofs. That held on 32 cores. On two cores of a loaded machine the
  generator could not send 120,000 proofs/s, and 1.5 million were missing. The rate is now 36,000/s, and the
  page is compared with the certificate, which must list at least 60,000. Whether the verdicts are right is
  the job of the bench checker.
