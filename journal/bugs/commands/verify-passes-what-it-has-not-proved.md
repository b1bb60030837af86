# `verify` and `report` passed what they had not proved

A model that wrote none of the product showed it on the real system. A slot with the commitment of a file and half of its size passed `report` and
`verify --commitment`, while its provider kept half of the file. The documents also admitted that `verify` exits with 0 for unsigned fields, replaced
committees and simulated signatures.

**Cause.** No node of the tree binds the size, and only commitments were compared. The other checks needed `--strict`.

**Fix.** `report` compares the column `size_bytes`, and `verify --commitment` needs `--size-bytes`. Strict is the default, and `--lenient` gives the
earlier exit codes. A manifest without that column still has no size checked.

**Test.** `records::evidence_names_each_owner_of_a_moved_slot`. Each strict case of `verify::` also runs without an option.

**Cost.** Scripts must give the size, and some authentic files now exit with 3.
