# A session with only the new key accepts a receipt under index 0

**Found by** a model that [read the changes](../../review-flow-control.md) on which receipts rest. The existing test gave every session both keys.

**Cause.** A status shows only a rotated key. While its status shows none, `is_key_covered` takes the session's `key` for the registered one, and accepts `key_index` 0.
A session that starts with the new key can get a status from before the rotation. A Byzantine author then states index 0, and the witnesses promise the fragment, since they verify it only once it is overdue.
The ledger ignores it, and the witnesses drop it as forged.

**Effect.** A false `Confirmed`, and a stored receipt that guarantees nothing. Only `merkle` and `token` evidence is signed. The session sends it again once a status shows it open 48 rounds later,
so a slash also needs a deadline or a stop within that time.

| Option | Result |
| --- | --- |
| **Every status states the registered key** | Chosen. It adds 38 bytes to a status of about 60, and removes the assumption. It also protects a session that was given a wrong key file |
| Signed evidence is covered only after the start's walk has dated the status | A later first confirmation. A key whose rotation is committed but not certified still passes |

**Test.** `session_with_only_the_new_key_accepts_no_receipt_under_index_0` failed before the fix.
