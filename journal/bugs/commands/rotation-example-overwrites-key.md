# The example of `rotate-market-key` overwrote the old key

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** A `recover` from before the rotation made the overwritten key current again, so nobody could sign for the market.

**Cause.** The example ended with `mv new-market.key market.key`.

**Fix.** It keeps both files. The command and the guides say how long a replaced key is needed.

**Test.** None in the repository. The script that showed it runs the printed example.

**Cost.** None.
