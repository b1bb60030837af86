"""A proofledger client: wire formats, verification against genesis, and the JSON API."""
