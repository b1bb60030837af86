# A committee change moved a published deadline earlier

**Found by** a model that wrote none of the product, by reading. A window is rounded up to a checkpoint, and does not shrink in a pause, so it can have up to 9 rounds more than `response_window_rounds` left. A committee change replaced it with exactly a whole window.

**Fix**, in protocol version 6. The challenge keeps the greater of both.

**Test.** `committee_change_in_a_pause_moves_no_deadline_earlier`.

**Cost.** None.
