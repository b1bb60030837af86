# `recover` voided a receipt whose proof a survivor held

**Found by** a model that read the import, and shown by another.

**How it showed.** The only survivor was starting when a proof's fragment arrived, so it stored the fragment without a promise. The three others gave a receipt and lost their disks. After `recover` nobody forwarded the proof, and its provider was slashed.

**Cause.** Only promised fragments are forwarded, and the author that would have listed this one had forgotten it.

**Fix.** A validator that completes a plan or adopts a cutoff promises every fragment that it holds, as soon as the ordinary conditions of a promise allow it.

**Test.** `planned_recovery_keeps_a_receipt_whose_fragment_no_survivor_has_promised` fails without the fix. It covers a copy with the fragment and one without. No script showed it on real nodes.

**Cost.** Each such fragment is logged a second time. A restart before the promise forgets the intention.

**Wrong guess.** Promising once, at the end of the recovery, did not help: a survivor that is behind may not yet promise a fragment of a later round.
