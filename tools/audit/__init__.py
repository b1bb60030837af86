"""An independent audit of proofledger, written from the user documentation alone."""
