//! The replicated state that snapshot format 1 lacks. Format 2 appends it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::encode;

use crate::ledger::State;

/// Defines the encoding of the given paths from [`State`], each a field with `#[borsh(skip)]`.
macro_rules! extension_fields {
    ($($($name:ident).+,)*) => {
        pub fn encode_extension(state: &State, bytes: &mut Vec<u8>) {
            $(state$(.$name)+.serialize(bytes).expect("a Vec accepts every write");)*
        }

        pub fn decode_extension(state: &mut State, unread: &mut &[u8]) -> io::Result<()> {
            $(state$(.$name)+ = BorshDeserialize::deserialize(unread)?;)*
            Ok(())
        }

        /// Returns whether format 1 loses nothing of `state`.
        pub fn is_extension_empty(state: &State) -> bool {
            $(is_default(&state$(.$name)+))&&*
        }
    };
}

extension_fields! {
    upgrades,
    postponed_rounds,
    slasher.earlier_amounts,
    seeds,
    market.offers,
    slasher.debts,
}

fn is_default<T: BorshSerialize + Default>(value: &T) -> bool {
    encode(value) == encode(&T::default())
}
