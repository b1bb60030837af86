# A joined validator never started again after a backup from before a recovery

**Found by** the record check, which restores backups while the committee changes. No verdict was wrong.

**Cause.** The node moved the backup aside with its handovers, but the emptied directory kept its owner. Without a handover, the key was that of no validator, so every start failed with "belongs to validator 7".

**Fix.** Such a directory gives up its owner, unless that is a founder. We did not instead accept any key for a directory without data, because that directory can state that its key has signed nothing.

**Test.** The end of `changed_committee_recovers_from_the_disk_of_a_joined_validator`.
