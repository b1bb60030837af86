//! The `"equal"`, `"uniform"`, `"zipf:EXPONENT"` and `"sdk"` values.

use rand::{Rng, RngExt};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

const MAX_EXPONENT: f64 = 10.0;

/// A distribution over indexes in which index `i` has the weight `(i + 1) ^ -exponent`.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(try_from = "String")]
pub(crate) struct Distribution {
    pub(super) exponent: f64,
}

/// How each client gets its first choice of validator.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(try_from = "String")]
pub(crate) enum ValidatorChoice {
    /// The SDK chooses, as it does by default.
    Sdk,
    Drawn(Distribution),
}

impl TryFrom<String> for ValidatorChoice {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.as_str() {
            "sdk" => Ok(Self::Sdk),
            _ => text.try_into().map(Self::Drawn).map_err(|error| format!("{error}, nor \"sdk\"")),
        }
    }
}

pub(crate) struct IndexSampler {
    zipf: Zipf<f64>,
    count: usize,
}

impl Distribution {
    pub const UNIFORM: Self = Self { exponent: 0.0 };

    pub fn iter_weights(self, count: usize) -> impl Iterator<Item = f64> {
        (1..=count).map(move |rank| (rank as f64).powf(-self.exponent))
    }

    /// Builds a sampler of the indexes below `count`, which must be positive.
    pub fn build_sampler(self, count: usize) -> IndexSampler {
        let zipf = Zipf::new(count as f64, self.exponent).expect("the workload is validated");
        IndexSampler { zipf, count }
    }
}

impl IndexSampler {
    pub fn draw_index(&self, rng: &mut impl Rng) -> usize {
        (rng.sample(self.zipf) as usize).clamp(1, self.count) - 1
    }
}

impl TryFrom<String> for Distribution {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text == "equal" || text == "uniform" {
            return Ok(Self::UNIFORM);
        }
        match text.strip_prefix("zipf:").map(str::parse) {
            Some(Ok(exponent @ 0.0..=MAX_EXPONENT)) => Ok(Self { exponent }),
            _ => Err(format!(
                "{text:?} is not \"equal\", \"uniform\" or \"zipf:EXPONENT\" with an exponent \
                 from 0 to {MAX_EXPONENT}"
            )),
        }
    }
}
