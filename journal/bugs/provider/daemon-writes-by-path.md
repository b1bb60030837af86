# The daemon wrote to whichever directory had the path of its state

**Found by** looking for the validator's mistake elsewhere. The daemon locked a file, and then used the path. After a mount over the directory, its cleanup would delete the trees
and the oldest receipts of whatever was there, without holding that directory's lock.

| Option | Result |
| --- | --- |
| Exit, as a validator does | The provider is slashed for a fault that costs no slot file |
| Compare the inode before each job | The path can change between the check and the write, and after a rename the trees would be lost for no reason |
| Keep the descriptor in the daemon | A process cannot exit while it has a file of a hung mount open |
| `fchdir` in each worker | Every job would need relative paths, and an idle worker would keep the mount busy |
| **Open the lock holder's descriptor through `/proc`, and check its inode** | Three more system calls per job |

If the holder dies, only the path is left. The daemon then locks the same directory again, or creates one if the path is free. It never adopts a directory that it finds there.

**Cost.** A state disk that is replaced after `umount -l` is used only after a restart. `provider index` and `provider drain` take no lock, and still write their cache files by path.

**A wrong guess.** The fault library of the tests classifies files by their path, so it would have silently stopped injecting state faults. It now resolves links in `/proc`.

**Tests.** `daemon_keeps_using_the_directory_that_it_locked` and `deleted_directory_is_created_again_unless_another_has_its_path`.
