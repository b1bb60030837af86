# Across a recovery, `--follow` skipped slashes, and waits hung or returned another verdict

A model that wrote none of the product showed it on the real system. `--follow --first-period` omitted 13 slashes. `retrieve --escalate` waited until
another slot's challenge got its identifier, and blamed its provider for that miss. Python returned `answered` for an offline provider.

**Cause.** Each kept a number that a recovery gives to another entry: a cursor, or the identifier of a challenge.

**Fix.** The follower derives its cursor again until it has read a row. A client records the slot and the generation of each challenge that it files.
A wait looks for a recovery every 5 s, and fails if the manifest does not list its challenge. `--follow --no-verify` had the same fault, and now ends
with `fork`. A process that is given a bare identifier after a recovery still takes it for that of the continued history.

**Test.** `stale_answers::followers_skip_no_slash_after_a_recovery` and `wait_for_a_challenge_ends_when_a_recovery_drops_it`.

**Cost.** A client remembers up to 900,000 challenges, in about 50 MiB (computed).
