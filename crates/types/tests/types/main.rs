//! Tests of the signed formats and of offline verification.

mod addresses;
mod certificates;
mod committees;
mod compact;
mod decoders;
mod evidence;
mod files;
mod fixtures;
mod genesis;
mod histories;
mod limits;
mod records;
mod restarts;
mod retrieval;
mod signatures;
mod trees;
mod tuples;
mod vectors;
mod verdict_details;
