# A link to a subdirectory made its challenges wait for all proofs

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** 2,000 files in 24 subdirectories of a healthy hard disk, a link to one of them, and an offer whose file had not arrived. During the proofs, all five challenges in that subdirectory were missed, and none elsewhere.

**Cause.** A node of the queue had the rank of its own task if it had one, whatever waited below it. The search examines the target of a link after all proofs, so that directory had the last rank. A subdirectory with a numeric name
got such a task too, as a candidate for that slot.

**Fix.** A node has the earlier of the two ranks. That alone would leave the link's own task behind the proofs below it, so a link with queued jobs below its target ranks as a listing. A directory is no candidate for a slot.

**Test.** `task_of_a_directory_hides_no_earlier_task_below_it`. The script passes, with and without its control.

**Cost.** One lookup in the queue for each linked file that a scan examines.
