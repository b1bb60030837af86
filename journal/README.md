# Journal

One file per design decision: the problem, the options with their numbers, and what failed.
