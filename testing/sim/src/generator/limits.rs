//! Lowers the limits, so that the small load of a run reaches them.

use std::ops::RangeInclusive;

use proofledger_types::Limits;
use rand::RngExt;

use super::{Generator, Profile};

/// About the encoding of one submission.
const ITEM_BYTES: usize = 128;

impl Generator {
    pub(super) fn draw_limits(&mut self, profile: Profile) -> Limits {
        raise_catch_up_rate(
            match self.choose_value([Some(0.0), Some(0.0), Some(0.5), Some(1.0), Some(1.0), None]) {
                Some(probability)
                    if !matches!(profile, Profile::Capacity | Profile::WithheldHistory) =>
                {
                    self.draw_independent_limits(probability)
                }
                _ => self.draw_similar_limits(),
            },
        )
    }

    /// Lowers each limit with `probability`, to its minimum or to a log-uniform value.
    fn draw_independent_limits(&mut self, probability: f64) -> Limits {
        draw_values(|_, range| {
            let (minimum, default) = range.into_inner();
            let upper = default >> self.0.random_range(0..=(default / minimum.max(1)).ilog2());
            let lowered = self.0.random_range(minimum.max(upper / 2)..=upper);
            match self.0.random_bool(probability) {
                true => self.choose_value([minimum, lowered, lowered]),
                false => default,
            }
        })
    }

    /// Gives all limits one order of magnitude, so that what one admits can exceed another.
    fn draw_similar_limits(&mut self) -> Limits {
        let max_bytes = 2048 << self.0.random_range(0..3);
        draw_values(|name, range| {
            let byte_count = self.0.random_range(max_bytes / 16..=max_bytes);
            let value = if name.ends_with("_bytes") { byte_count } else { byte_count / ITEM_BYTES };
            value.clamp(*range.start(), *range.end())
        })
    }
}

/// Leaves `base_provider_openings` to [`Generator::add_stream_variants`].
fn draw_values(mut draw_value: impl FnMut(&str, RangeInclusive<usize>) -> usize) -> Limits {
    Limits::from_fn(|name, range| match name {
        "base_provider_openings" => *range.end(),
        _ => draw_value(name, range),
    })
}

/// A validator can catch up only if it downloads commits and records faster than they are made.
fn raise_catch_up_rate(limits: Limits) -> Limits {
    let blob_chunk_bytes = limits.blob_chunk_bytes.max(8 << 10);
    Limits {
        backfill_checkpoints: limits.backfill_checkpoints.max(7),
        catch_up_items: limits.catch_up_items.max(8),
        catch_up_ranges: limits.catch_up_ranges.max((64 << 10) / blob_chunk_bytes),
        blob_chunk_bytes,
        ..limits
    }
}
