# An interrupted `recover` lost the own directory

**Found by** a model that read the import, and shown by another.

**How it showed.** `recover --discard-unevaluated` on a survivor was killed at each of its renames and unlinks. After 12 of 32 kills the directory was corrupt or empty. Verdicts and promises that only it held were gone.

**Cause.** The old files were deleted before the checked copy was moved in, and the next start removed the copy as a leftover.

**Fix.** The copy is synced with its plan and identity, and one rename accepts it. Every opening of the directory completes the remaining steps.

**Test.** `interrupted_import_is_completed_and_keeps_the_own_records` fails without the fix. With it, none of 37 kills of the real command loses anything, and another model's scenario with Ctrl-C passes, with and without its control.

**Cost.** Two more names for a subdirectory. An earlier release does not complete the import.
