# Hung files cost the intact slots of another directory when the CPU was short

**Found by** the project's own records. A model that wrote none of the product then showed it with a script.

**How it showed.** With 6,000 hung and 6,000 intact files, and 12 busy loops on the core of the daemon, up to half of the intact slots were missed in a period. The test with 30,000 files had been given periods of 20 s instead of 15 s.

**Cause.** Each timeout destroys a worker. Its directory then held the fewest, so it got the next one too. One fork ran at a time and took several time slices, so the pool stayed nearly empty. The scans for copies of the hung files also took a large part of the daemon's time.

**Fix.** A timeout counts against its directory for 10 s, up to 56 workers, so that a directory with hung and intact files keeps a few. Up to eight forks run at once. While only hung files are missing, the pause between scans is five times as long. The three changes were not measured apart.

**Tests.** `directory_with_timeouts_leaves_the_new_workers_to_the_others_and_keeps_a_few`. The script missed [1889, 0, 2176] and [3068, 1137, 0] intact slots per period before, and none in three runs after. Its control passes.

The test with 30,000 files passed with periods of 15 s on 4 cores of a busy machine, which were 13% idle. **On 3 cores that it shared with a compiler, it failed** in its third period, with 2,195 intact slots missed.

**Cost.** A directory that has had timeouts gets fewer workers for 10 s, while another has a backlog.

**A wrong guess.** The earlier record blamed the CPU time of the forks. That was about half of the daemon's, and does not explain why the control, with twice the proofs, passed.
