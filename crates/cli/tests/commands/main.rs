//! Runs the `proofledger` binary as its users do, with validators and agents as real processes.

mod challenges;
mod committee;
mod customer;
mod deployment;
mod founding;
mod harness;
mod history_archive;
mod lifecycle;
mod local_network;
mod lost_history;
mod lying_validator;
mod market;
mod network;
mod node;
mod outages;
mod provider;
mod queries;
mod records;
mod recover;
mod restart;
mod rewriting_proxy;
mod slashes;
mod slow_link;
mod unmask;
mod upgrade;
mod verify;
