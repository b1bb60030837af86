//! The bitmap of the signed formats.

use macro_rules_attribute::apply;

/// A fixed-length bitmap. Bit `i` is bit `i % 8`, from the least significant, of byte `i / 8`.
#[apply(wire_type)]
#[derive(Default)]
#[schema(value_type = String)]
pub struct Bitmap(#[serde(with = "hex::serde::no_prefix")] pub Vec<u8>);

impl Bitmap {
    /// Creates a bitmap of `bit_count` zero bits.
    pub fn new(bit_count: usize) -> Self {
        Self(vec![0; bit_count.div_ceil(8)])
    }

    /// Returns whether bit `index` exists and is set.
    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Sets bit `index`, which must exist, and returns whether it was clear.
    pub fn insert(&mut self, index: usize) -> bool {
        let was_clear = !self.contains(index);
        self.0[index / 8] |= 1 << (index % 8);
        was_clear
    }

    /// Iterates over the indexes of the set bits in ascending order.
    pub fn iter_ones(&self) -> impl Iterator<Item = usize> + '_ {
        iter_set_bits(self.0.iter().copied())
    }

    /// Iterates over the indexes of the clear bits, padding included, in ascending order.
    pub fn iter_zeros(&self) -> impl Iterator<Item = usize> + '_ {
        iter_set_bits(self.0.iter().map(|byte| !byte))
    }
}

fn iter_set_bits(bytes: impl Iterator<Item = u8>) -> impl Iterator<Item = usize> {
    bytes.enumerate().filter(|&(_, byte)| byte != 0).flat_map(|(byte_index, byte)| {
        (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| byte_index * 8 + bit)
    })
}
