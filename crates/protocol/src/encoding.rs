//! The canonical binary encoding, and the derives that all formats share.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Derives the JSON encoding and the OpenAPI schema.
#[doc(hidden)]
#[macro_export]
macro_rules! json_type {
    ($item:item) => {
        #[derive(
            Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema,
        )]
        $item
    };
}

/// Derives the binary encoding, the JSON encoding and the OpenAPI schema.
#[doc(hidden)]
#[macro_export]
macro_rules! wire_type {
    ($item:item) => {
        $crate::json_type! {
            #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
            $item
        }
    };
}

/// Declares a fixed-length byte string that is hexadecimal in JSON and in text.
macro_rules! byte_array_type {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        #[schema(value_type = String)]
        pub struct $name(#[serde(with = "hex::serde::no_prefix")] pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{self:.12}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

/// Implements the binary encoding of a struct to which protocol version 5 added the optional field
/// `prefix`. If that is present, `marker` and its value precede `fields`. The marker is a reserved
/// value of the first field, so a value without `prefix` keeps its earlier bytes.
macro_rules! impl_prefixed_encoding {
    ($name:ident, marker: $first_type:ident($marker:expr), prefix: $prefix:ident, fields: $first:ident $(, $field:ident)*) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                let Self { $prefix, $first, $($field,)* } = self;
                if let Some(prefix) = $prefix {
                    borsh::BorshSerialize::serialize(&($first_type($marker), prefix), writer)?;
                }
                borsh::BorshSerialize::serialize(&($first, $($field,)*), writer)
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                let mut $prefix = None;
                let mut $first = <$first_type>::deserialize_reader(reader)?;
                if $first == $first_type($marker) {
                    let prefix;
                    (prefix, $first) = borsh::BorshDeserialize::deserialize_reader(reader)?;
                    $prefix = Some(prefix);
                }
                let ($($field,)*) = borsh::BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self { $prefix, $first, $($field,)* })
            }
        }
    };
}

wire_type! {
    /// The first byte of a format that protocol version 3 introduced.
    #[derive(Copy, Default)]
    #[borsh(use_discriminant = true)]
    #[serde(rename_all = "snake_case")]
    pub enum FormatVersion {
        #[default]
        V3 = 3,
    }
}

/// The input is not the canonical encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed binary encoding: {0}")]
pub struct DecodeError(#[from] io::Error);

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    value.serialize(&mut bytes).expect("collection lengths fit in 32 bits");
    bytes
}

/// Decodes a value that spans all of `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Reads a value that the canonical encoding omits if it equals the default.
pub(crate) fn read_non_default<T: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl io::Read,
) -> io::Result<T> {
    Some(T::deserialize_reader(reader)?).filter(|value| *value != T::default()).ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidData, "an optional part has its default value")
    })
}
