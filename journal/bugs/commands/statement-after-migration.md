# `market statement` aborted for the period of a migration

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** After 66,000 creations in that period, a range from it indexed beyond its slots.

**Cause.** The migrated log has only the last 65,536 operations, and new slots were known only from those.

**Fix.** Such a range takes its new slots from the second period's certified states.

**Test.** `statement_from_the_period_of_a_migration_is_the_sum_of_its_periods` runs that path, but the stored network is too small to fail without it. The script that showed the bug passes.

**Cost.** One more download of the states.
