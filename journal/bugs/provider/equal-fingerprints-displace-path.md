# Files with an equal fingerprint displaced the path of an intact file

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** 60 other files had the size and the four fingerprint chunks of a slot's file, as disk images can. Its directory was absent twice for 15 s. The second challenge was missed, although the file was back 45 s before the deadline.

**Cause.** A content keeps four candidate paths, the newest first. During the absence, each match by fingerprint took one of them. The search adds a file once per version, so only the serial hash of all 61 files restored the true path.

**Fix.** The last path whose hash or evidence showed the content stays a candidate, whatever hints follow.

**Test.** `files_with_an_equal_fingerprint_do_not_displace_the_proved_one`. The script passes, with and without its control.

**Cost.** Two map entries per file.
