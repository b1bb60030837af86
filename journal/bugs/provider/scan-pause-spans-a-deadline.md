# The pause between scans outlasted the response window

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** With 500,000 other files and one pending offer, the search slept for 100 s. A renamed owed file was slashed for a challenge.

**Cause.** The pause grew with the entries listed, and nothing ended it.

**Fix.** Newly lost owed content ends the pause, which is at most a quarter of the response window while any is missing. Files that already had another size are examined last.

**Tests.** `pause_after_a_large_scan_ends_when_owed_content_is_lost` and `every_response_window_has_a_scan_while_owed_content_is_missing`. The script passes, with and without its control.

**Cost.** While an owed file is lost among very many files, the scans take more CPU time.

**Also fixed.** `index` was slow in a directory 2,000 levels deep, because `realpath` takes quadratic time for each directory. The kernel now names the opened directory.
