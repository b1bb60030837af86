# Commands replaced a key, dropped modes, and took a link for a stored file

**Found by** two models that wrote none of the product, on the unchanged release 0.5.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `challenge --output customer.key` destroyed the key | The evidence was written with `File::create` | An existing file must parse as the output's own kind. `challenge` checks before it files. `explain`, `report`, `scrub --metrics-file`, `bench --report` and Python had the same mistake |
| `retrieve --overwrite` made a private file public, and after `update-genesis` as root the node could not read its genesis file | The replacement had the default owner and mode | `persist_file` copies both, and the ACL, without which its mask became the permission of the group. A partial file that replaces another is private meanwhile |
| Downloads, `permit` and `unmask` failed on exFAT and rclone | `tempfile` falls back from `RENAME_NOREPLACE` to a hard link | `persist_file` falls back to a plain rename, as `mv --no-clobber` does |
| A symbolic link to the original was `present` | The check followed links | Only a regular file is present |
| A slot with the file's salt and another root was `present` below 1 MiB | The check ran only for sizes that can have a tuple root | It runs for every size |

**Cost.** A present file is hashed again unless the row has the slot's commitment.

**Tests.** `no_output_option_replaces_a_key`, `link_is_no_stored_file_and_a_replaced_file_keeps_its_mode`, `present_file_does_not_hide_a_forged_commitment` and `replacement_keeps_the_owner_and_the_mode`. Only the reproducer mounts exFAT.
