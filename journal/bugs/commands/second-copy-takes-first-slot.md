# Repeating a second copy gave an unrelated slot to its customer

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** A row with `copy_number` 2 created slot 1. Its repetition set the customer of slot 0 too.

**Cause.** The customer's own slots were sorted first, so setting the customer turned copy 2 into copy 1.

**Fix.** A row whose file lacks the earlier copies counts slots by identifier. Ordering all rows that way was my first idea, but a first copy would then take a slot without a customer although its customer has one.

**Test.** `second_copy_keeps_its_number_once_it_has_a_customer`, with and without the journal.

**Cost.** None.
