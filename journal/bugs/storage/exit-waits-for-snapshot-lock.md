# A hung read of a snapshot could prevent the exit

**Found by** a model that read the shutdown.

**How it showed.** Only in a unit test. An exiting node waits up to 10 s for an unsaved snapshot, but the check itself blocked without a timeout.

**Cause.** A read for a peer holds the lock of the snapshot list. If it hangs and a save then waits for that lock, every later reader queues behind the save.

**Fix.** The latest checkpoint is read without queueing. A writer holds the lock during no disk access.

**Test.** `latest_checkpoint_is_returned_while_a_save_waits_for_a_read` fails without the fix.

**Cost.** None.
