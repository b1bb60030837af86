# The new flow control on 100 machines

## First question

The scale model is milder than 100 machines: its pause had a p99 of 3 s where they had 18 s. It has 9 connections per validator instead of 99, and no hosts that take CPU time unevenly.
With a congestion signal that measures only the link, one tick, copies on silence and attested key proofs, the model and the simulator no longer collapse. They cannot answer:

1. Does the collapse with 32% of stake paused end on 100 machines too, and what remains at the pause and at the resume?
2. What is the next limit at twice and three times the peak, where the CPU time of 99 connections and real links both matter?

The smallest cluster for that has the 100 validators of the workload and 15 generators.
