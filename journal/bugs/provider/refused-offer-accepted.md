# The daemon accepted an offer whose file was outside the slot directories

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** A provider indexed a linked file, and removed the link to refuse the offer, as documented. The daemon accepted it, and the slot was slashed once the file was deleted.

**Cause.** An acceptance took its candidates from the catalog, as a proof does.

**Fix.** An acceptance needs a path below a slot directory, or a name there that a scan has found and that still leads to this version of the file. A prefix test alone would pass `slots/../outside/file`, which is how a relative link is cataloged.

**Tests.** `offer_is_accepted_only_while_a_link_leads_to_its_file`, with absolute, relative and directory links. The script passes, with and without its control. `added_and_renamed_files_are_found_by_commitment_and_scrubbed` had relied on the bug, and now gives the daemon its second directory.

**Cost.** A linked file is accepted one scan later. A file that is only indexed, outside the slot directories, is no longer accepted.
