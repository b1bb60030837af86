//! Identifiers. Each one is a dense index that starts at 0.

use macro_rules_attribute::apply;

/// A proof period, from 0.
pub type Period = u32;

macro_rules! identifier_type {
    ($(#[$attribute:meta])* $name:ident, $integer:ident) => {
        $(#[$attribute])*
        #[apply(wire_type)]
        #[derive(Copy, Default, PartialOrd, Ord, Hash)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the identifier as an array index.
            pub fn to_usize(self) -> usize {
                self.0 as usize
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

identifier_type!(
    /// An epoch. Genesis defines epoch 0.
    EpochIndex,
    u32
);
identifier_type!(
    /// A validator, in every epoch. Those of genesis are numbered in its order.
    ValidatorId,
    u16
);

impl ValidatorId {
    /// Stands for a node that no committee has listed.
    pub const NONE: Self = Self(u16::MAX);
}

identifier_type!(
    /// The position of a validator in the committee of one epoch.
    ValidatorIndex,
    u16
);
identifier_type!(
    /// A storage provider.
    ProviderId,
    u32
);
identifier_type!(
    /// A customer, who may file retrieval challenges.
    CustomerId,
    u32
);
identifier_type!(
    /// A unit of stored data. Its commitment never changes; its provider can.
    SlotId,
    u32
);
identifier_type!(
    /// A retrieval challenge, numbered in committed order.
    ChallengeId,
    u64
);
