//! Distinct 64-bit integer types. Each one is encoded, parsed and printed like a `u64`, and can be
//! compared with one.
//!
//! The difference of two sequence numbers, such as a count of rounds, is a plain `u64`.

use std::fmt;
use std::ops::{Add, AddAssign, Bound, Div, Mul, RangeBounds, Rem, Sub, SubAssign};

macro_rules! integer_type {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            pub const MAX: Self = Self(u64::MAX);

            pub const fn to_le_bytes(self) -> [u8; 8] {
                self.0.to_le_bytes()
            }
        }

        impl From<u64> for $name {
            fn from(value: u64) -> Self {
                Self(value)
            }
        }

        impl From<$name> for u64 {
            fn from(value: $name) -> Self {
                value.0
            }
        }

        impl PartialEq<u64> for $name {
            #[inline]
            fn eq(&self, other: &u64) -> bool {
                self.0 == *other
            }
        }

        impl PartialOrd<u64> for $name {
            #[inline]
            fn partial_cmp(&self, other: &u64) -> Option<std::cmp::Ordering> {
                self.0.partial_cmp(other)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                u64::schema()
            }
        }

        impl utoipa::ToSchema for $name {
            fn name() -> std::borrow::Cow<'static, str> {
                u64::name()
            }
        }
    };
}

/// Implements `$left OPERATOR $right -> $output` on the underlying `u64` values.
macro_rules! binary_operator {
    ($operator:ident::$method:ident($left:ty, $right:ty) -> $output:ty) => {
        impl $operator<$right> for $left {
            type Output = $output;

            #[inline]
            fn $method(self, right: $right) -> $output {
                u64::from(self).$method(u64::from(right)).into()
            }
        }

        impl $operator<$right> for &$left {
            type Output = $output;

            #[inline]
            fn $method(self, right: $right) -> $output {
                (*self).$method(right)
            }
        }
    };
}

/// Implements `+`, `-`, `+=` and `-=` of a `$right` on `$name`.
macro_rules! additive_operators {
    ($name:ident, $right:ty) => {
        binary_operator!(Add::add($name, $right) -> $name);
        binary_operator!(Sub::sub($name, $right) -> $name);

        impl AddAssign<$right> for $name {
            #[inline]
            fn add_assign(&mut self, right: $right) {
                *self = *self + right;
            }
        }

        impl SubAssign<$right> for $name {
            #[inline]
            fn sub_assign(&mut self, right: $right) {
                *self = *self - right;
            }
        }

        impl $name {
            #[inline]
            pub fn saturating_add(self, right: $right) -> Self {
                Self(self.0.saturating_add(right.into()))
            }

            #[inline]
            pub fn checked_add(self, right: $right) -> Option<Self> {
                self.0.checked_add(right.into()).map(Self)
            }

            /// Returns `self - right`, or 0 if `right` is greater.
            pub fn saturating_sub<Right: Into<u64>>(self, right: Right) -> <Self as Sub<Right>>::Output
            where
                Self: Sub<Right, Output: From<u64>>,
            {
                self.0.saturating_sub(right.into()).into()
            }

            /// Returns `self - right`, or `None` if `right` is greater.
            pub fn checked_sub<Right: Into<u64>>(
                self,
                right: Right,
            ) -> Option<<Self as Sub<Right>>::Output>
            where
                Self: Sub<Right, Output: From<u64>>,
            {
                self.0.checked_sub(right.into()).map(From::from)
            }
        }
    };
}

macro_rules! sequence_number_type {
    ($(#[$attribute:meta])* $name:ident) => {
        integer_type!($(#[$attribute])* $name);
        additive_operators!($name, u64);
        binary_operator!(Sub::sub($name, $name) -> u64);
        binary_operator!(Div::div($name, u64) -> u64);
        binary_operator!(Rem::rem($name, u64) -> u64);

        impl $name {
            /// Iterates over `range`, whose bounds are values of this type or integers.
            pub fn iter<T: Copy + Into<Self>, Range: RangeBounds<T>>(
                range: Range,
            ) -> impl DoubleEndedIterator<Item = Self> + Clone + use<T, Range> {
                let convert_bound = |bound: Bound<&T>| bound.map(|&value| value.into().0);
                let start = match convert_bound(range.start_bound()) {
                    Bound::Included(start) => start,
                    Bound::Excluded(start) => start.saturating_add(1),
                    Bound::Unbounded => 0,
                };
                let (end, last) = match convert_bound(range.end_bound()) {
                    Bound::Excluded(end) => (end, None),
                    Bound::Included(u64::MAX) | Bound::Unbounded => (u64::MAX, Some(u64::MAX)),
                    Bound::Included(last) => (last + 1, None),
                };
                (start..end).chain(last).map(Self)
            }

            pub const fn abs_diff(self, other: Self) -> u64 {
                self.0.abs_diff(other.0)
            }

            pub const fn midpoint(self, other: Self) -> Self {
                Self(self.0.midpoint(other.0))
            }

            pub const fn is_multiple_of(self, interval: u64) -> bool {
                self.0.is_multiple_of(interval)
            }

            /// Rounds up to a multiple of `interval`.
            pub const fn next_multiple_of(self, interval: u64) -> Self {
                Self(self.0.next_multiple_of(interval))
            }

            /// Rounds down to a multiple of `interval`.
            pub const fn previous_multiple_of(self, interval: u64) -> Self {
                Self(self.0 - self.0 % interval)
            }
        }
    };
}

macro_rules! quantity_type {
    ($(#[$attribute:meta])* $name:ident) => {
        integer_type!($(#[$attribute])* $name);
        additive_operators!($name, $name);
        binary_operator!(Mul::mul($name, u64) -> $name);
        binary_operator!(Div::div($name, u64) -> $name);

        impl $name {
            pub const fn saturating_mul(self, factor: u64) -> Self {
                Self(self.0.saturating_mul(factor))
            }
        }

        impl<Item: std::borrow::Borrow<$name>> std::iter::Sum<Item> for $name {
            fn sum<Items: Iterator<Item = Item>>(items: Items) -> Self {
                items.fold(Self(0), |sum, item| sum + *item.borrow())
            }
        }
    };
}

sequence_number_type!(
    /// A consensus round. The first blocks have round 1.
    Round
);
sequence_number_type!(
    /// The position of a commit in the agreed order, from 1. Index 0 is genesis.
    CommitIndex
);
sequence_number_type!(
    /// The position of a checkpoint in the hash chain, from 1. Index 0 is genesis.
    CheckpointIndex
);
quantity_type!(
    /// Voting weight.
    Stake
);
quantity_type!(
    /// An amount of collateral.
    Amount
);
