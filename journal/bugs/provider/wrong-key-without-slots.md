# A wrong key gave no exit while the provider owed nothing

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** A provider with only offers ran with another key, and the daemon kept running.

**Cause.** It learned of a wrong key only from a rejected proof or response.

**Fix.** At the start it asks for the registered key, and exits if more than 1/3 of stake reports another. A rejected acceptance would not have covered a provider without offers, files or collateral.

**Tests.** `wrong_key_ends_the_daemon_of_a_provider_that_owes_nothing`. The script passes, with and without its control. The faster exit exposed a race in `agent_recovers_from_a_missed_period_a_late_restart_and_a_dead_validator`, which expected a killed validator to show as disconnected at once. It now waits for that.

**Cost.** One query to each validator at the start.
