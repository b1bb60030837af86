# Any validator could write 7 GiB an hour, and forged lines, into every daemon's log

**Found by** a model that wrote none of the product. One validator answered the probes of `/v1/status` with a `phase` of 15 MiB that had line breaks. In 120 s
a daemon logged 240 MiB, with 17 forged `ERROR` lines.

**Cause.** Only the text of API errors was cleaned. A decoder's message quotes the input, and went whole into `InvalidResponse`, from there into
`list_failures`, and into the log. The daemon's limit counts lines, not bytes.

**Fix.** `escape_foreign_text` cuts at 1,024 bytes and escapes whatever is not printable. Every constructor of an error that holds a validator's text calls it,
and so does `mark_failing`, which also takes the errors of event streams. It is idempotent, so the command line can apply it again to whole messages.

**Test.** `text_of_a_validator_is_short_and_escaped_in_errors_and_failures`.

**Script.** Under 0.1 MiB of log in 120 s. The control passes.

**Cost.** An API error's message is cut at 1 KiB instead of 8 KiB.
