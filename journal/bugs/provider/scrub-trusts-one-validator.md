# One validator chose the content that `scrub` checked for a challenged slot

**Found by** a model, by reading.

**How it showed.** A slot had moved away, but had an open challenge, and its file was gone. A validator that reported another slot's content for it made `scrub` call every slot intact. The cleanup could delete its tree in the same way.

**Cause.** A certified status lists the contents of owed and offered slots only. That of a challenged one was a single answer.

**Fix.** It needs more than 1/3 of stake, as it does in the session.

**Test.** `scrub_is_not_misled_about_the_content_of_a_challenged_slot`.

**Cost.** Further queries for each such slot.
