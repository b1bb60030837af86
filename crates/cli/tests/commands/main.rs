//! Runs the `proofledger` binary as its users do, with validators and agents as real processes.

mod challenges;
mod customer;
mod founding;
mod harness;
mod local_network;
mod market;
mod network;
mod node;
mod provider;
mod queries;
mod read_barrier;
mod recover;
mod slashes;
mod unmask;
mod upgrade;
mod verify;
