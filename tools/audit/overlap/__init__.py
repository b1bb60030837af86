"""Random faults that overlap with committee changes, key rotations, withdrawals, retrievals and restarts."""
