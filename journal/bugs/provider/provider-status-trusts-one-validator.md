# One validator aborted `provider status`, or made it print false slashes and old offers

A model that wrote none of the product found it on the real system. A period of 4294967295 overflowed an addition. An invented page of
slashes and a replayed list of offers were printed as verified.

**Cause.** The balances and the slashes were one validator's claim, and nothing compared the certificate of the offers with the newest one.

**Fix.** The balances and the summary of slashes need more than 1/3 of stake. The status and the offers must be of the newest certificate or
a later one.

**Test.** `lying_validator::queries_print_the_truth`. The four scripts that showed the bug now pass, with and without their controls.

**Cost.** The provider's slashes are downloaded from more than 1/3 of stake.
