# A resumed `assign` took another customer's slot

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** A command was killed after its creation, and another customer's file took the slot. The repetition overwrote that customer. With two operators, an `assign` also reported `rejected` although its slot existed.

**Cause.** A resumed run set the customer of every slot that it had created, without reading it. A lost sequence number ended the command.

**Fix.** The customer is part of the row's record. A row whose slot has another customer is planned again, and so is a stale plan. See [the design](../../market-results.md).

**Test.** `resumed_row_gets_a_new_slot_if_another_customer_has_taken_its_own`, `customer_of_two_concurrent_files_gets_one_copy` and `assignment_gets_its_customer_after_its_sequence_number_is_taken`.

**Cost.** One query per slot that lacks its customer.
