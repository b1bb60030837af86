# `disk_used_bytes` omitted the data of an abandoned history

**Found by** a model that wrote none of the product, by reading.

**How it showed.** The gauge fell when a start moved the data to `abandoned-N/`, which frees nothing.

**Cause.** It summed only the entries of the data directory itself.

**Fix.** It adds the files of those subdirectories. Others are not the node's, and could be too large to list each second.

**Test.** `used_bytes_include_the_data_of_an_abandoned_history` fails without the fix. There was no script.

**Cost.** One more listing per second and subdirectory.
