//! Recomputes the union bounds, and searches for the mixture of losses where they are weakest.
//!
//! journal/review-short-proofs.md derives the bound. Each level has two kinds of units. The results for
//! pages and symbols are limits for many units, and a search for the worst mixture is no proof.

use std::sync::LazyLock;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use short_proofs_review::WIDTH;

/// The first argument, or the format's 20.
static LAYER_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let argument = std::env::args().nth(1);
    argument.map_or(20, |text| text.parse().expect("the argument must be a layer count"))
});
/// A file of 1,280 rows and one symbol has 1,300 rows, which is the fewest rows and the most padding.
const ROW_COUNT: usize = 1300;
const FILE_ROWS: f64 = 1280.0;

fn compute_entropy(p: f64) -> f64 {
    -[p, 1.0 - p].iter().filter(|&&x| x > 0.0).map(|x| x * x.ln()).sum::<f64>()
}

fn compute_log_choose(n: usize, k: usize) -> f64 {
    (0..k).map(|i| ((n - i) as f64 / (i + 1) as f64).ln()).sum()
}

fn compute_logistic(x: f64) -> f64 {
    1.0 / (1.0 + (-x).exp())
}

fn compute_logit(p: f64) -> f64 {
    (p / (1.0 - p)).ln().clamp(-12.0, 12.0)
}

/// Returns the cost per tuple of counting the subsets of `density`, under the measure with `tilted` density.
fn compute_union_cost(density: f64, tilted: f64) -> f64 {
    let cross_entropy = -density * tilted.ln() - (1.0 - density) * (1.0 - tilted).ln();
    WIDTH as f64 * (cross_entropy - compute_entropy(density))
        + WIDTH as f64 / *LAYER_COUNT as f64 * compute_entropy(density)
}

/// Returns the mean of `values[n]`, where `n` counts the successes of trials with `probabilities`.
fn compute_mean(values: &[f64; WIDTH + 1], probabilities: impl Iterator<Item = f64>) -> f64 {
    let mut values = *values;
    for (trial, p) in probabilities.enumerate() {
        (0..WIDTH - trial).for_each(|n| values[n] += p * (values[n + 1] - values[n]));
    }
    values[0]
}

/// Returns `exp(rate * score)` for each score, scaled to at most 1, and the logarithm of that scale.
fn exponentiate_scores(scores: [f64; WIDTH + 1], rate: f64) -> ([f64; WIDTH + 1], f64) {
    let largest = scores.into_iter().fold(f64::MIN, f64::max);
    (scores.map(|score| (rate * (score - largest)).exp()), rate * largest)
}

fn minimize_function<const N: usize>(function: impl Fn(&[f64; N]) -> f64, start: [f64; N]) -> f64 {
    let (mut point, mut value, mut step) = (start, function(&start), 1.0);
    while step > 0.004 {
        let previous = value;
        for (axis, offset) in (0..N).flat_map(|axis| [(axis, step), (axis, -step)]) {
            let mut other = point;
            other[axis] += offset;
            let other_value = if other[axis].abs() < 14.0 { function(&other) } else { value };
            if other_value < value {
                (point, value) = (other, other_value);
            }
        }
        if value > previous - 1e-5 {
            step /= 2.0;
        }
    }
    value
}

/// Bounds the detection of `lost_count` whole rows for all but one file in `2^margin_bits`. It uses the
/// exact distribution of a layer's intact bands, and no saddle point.
fn bound_whole_rows(lost_count: usize, margin_bits: f64) -> f64 {
    let band_count = ROW_COUNT / WIDTH;
    let band_weights = Vec::from_iter((1..=WIDTH).map(|n| compute_log_choose(WIDTH, n)));
    let add_logs = |terms: Vec<f64>| {
        let largest = terms.iter().copied().fold(-1e300, f64::max);
        largest + terms.iter().map(|term| (term - largest).exp()).sum::<f64>().ln()
    };
    // `ways[n]` is the logarithm of the number of sets of n rows that touch each of the damaged bands.
    let (mut ways, mut layer) = (vec![-1e300; lost_count + 1], vec![-1e300; band_count + 1]);
    ways[0] = 0.0;
    let log_sets = compute_log_choose(ROW_COUNT, lost_count);
    for (damaged_count, probability) in layer.iter_mut().enumerate().skip(1) {
        let extend =
            |n: usize| (1..=n.min(WIDTH)).map(|k| ways[n - k] + band_weights[k - 1]).collect();
        ways = Vec::from_iter((0..=lost_count).map(|n| add_logs(extend(n))));
        *probability = compute_log_choose(band_count, damaged_count) + ways[lost_count] - log_sets;
    }
    let total = (1..*LAYER_COUNT).fold(layer.clone(), |sum, _| {
        let convolve = |n: usize| {
            let counts = n.saturating_sub(sum.len() - 1)..=n.min(band_count);
            add_logs(counts.map(|k| sum[n - k] + layer[k]).collect())
        };
        (0..sum.len() + band_count).map(convolve).collect()
    });
    let limit = -log_sets - margin_bits * 2_f64.ln() - (ROW_COUNT as f64).ln();
    let least = (0..total.len()).find(|&n| add_logs(total[..=n].to_vec()) > limit);
    100.0 * least.expect("the probabilities sum to 1") as f64 / (*LAYER_COUNT * band_count) as f64
}

/// The fraction `marked_rows` of the rows is of kind 1. A row of kind j has the fraction
/// `marked_pages[j]` of pages of kind 1, and a page of kind k loses `densities[k]` of its symbols.
#[derive(Clone, Copy, Debug)]
struct Mixture {
    marked_rows: f64,
    marked_pages: [f64; 2],
    densities: [f64; 2],
}

impl Mixture {
    fn get_page_share(&self) -> f64 {
        self.marked_pages[0] + self.marked_rows * (self.marked_pages[1] - self.marked_pages[0])
    }

    fn bound_detection(&self) -> f64 {
        let blend = |share: f64, [zero, one]: [f64; 2]| (1.0 - share) * zero + share * one;
        let margin = (40.0 * 2_f64.ln() + (ROW_COUNT as f64).ln()) * WIDTH as f64
            / (*LAYER_COUNT * ROW_COUNT) as f64;
        let bound_intact = |point: &[f64; 8]| {
            let [symbol_rate, page_rate, row_rate] = [0, 1, 2].map(|i| point[i].exp().min(60.0));
            let [lost_0, lost_1, page_0, page_1, row] =
                [3, 4, 5, 6, 7].map(|i| compute_logistic(point[i]));
            let group_scores = std::array::from_fn(|n| {
                let intact =
                    (1.0 - lost_0).powi((WIDTH - n) as i32) * (1.0 - lost_1).powi(n as i32);
                (symbol_rate.exp_m1() * intact).ln_1p() / symbol_rate
            });
            let (moments, scale) = exponentiate_scores(group_scores, page_rate);
            let band_scores = std::array::from_fn(|marked| {
                let probabilities = (0..WIDTH).map(|m| if m < marked { page_1 } else { page_0 });
                (compute_mean(&moments, probabilities).max(1e-300).ln() + scale) / page_rate
            });
            let (moments, scale) = exponentiate_scores(band_scores, row_rate);
            let row_moment = compute_mean(&moments, std::iter::repeat_n(row, WIDTH));
            let symbol_costs =
                [0, 1].map(|k| compute_union_cost(self.densities[k], [lost_0, lost_1][k]));
            let page_costs =
                [0, 1].map(|j| compute_union_cost(self.marked_pages[j], [page_0, page_1][j]));
            // Conditioning on the number of marked rows costs a factor of at most sqrt(2 pi n p (1 - p)) per layer.
            let variance = ROW_COUNT as f64 * self.marked_rows * (1.0 - self.marked_rows);
            let conditioning =
                0.5 * (1.0 + 6.3 * variance).ln() * (WIDTH as f64 / ROW_COUNT as f64);
            let row_cost = compute_union_cost(self.marked_rows, row) + conditioning + margin;
            (row_moment.max(1e-300).ln() + scale + row_cost) / row_rate
                + blend(self.marked_rows, page_costs) / page_rate
                + blend(self.get_page_share(), symbol_costs) / symbol_rate
        };
        let ([lost_0, lost_1], [page_0, page_1]) =
            (self.densities.map(compute_logit), self.marked_pages.map(compute_logit));
        let row = compute_logit(self.marked_rows);
        let results = [1.0, 2.5].map(|rate| {
            minimize_function(bound_intact, [rate, rate, rate, lost_0, lost_1, page_0, page_1, row])
        });
        100.0 * (1.0 - results[0].min(results[1]))
    }
}

/// Returns the weakest bound that hill climbing finds. Without `has_pages`, all pages of a row are alike.
fn search_mixtures(lost_fraction: f64, has_pages: bool, random: &mut SmallRng) -> (f64, Mixture) {
    let evaluate_point = |point: [f64; 4]| {
        let marked_pages = if has_pages { [point[1], point[2]] } else { [0.0, 1.0] };
        let mut mixture =
            Mixture { marked_rows: point[0], marked_pages, densities: [0.0, point[3]] };
        let share = mixture.get_page_share();
        mixture.densities[0] = (lost_fraction - share * point[3]) / (1.0 - share);
        let is_valid = (0.0..=1.0).contains(&mixture.densities[0]);
        (if is_valid { mixture.bound_detection() } else { 100.0 }, mixture)
    };
    let mut point = [lost_fraction * 0.7, lost_fraction * 0.2, 0.9, 0.9];
    let mut best = evaluate_point(point);
    for step in 0..300 {
        let radius = 0.2 * 0.99_f64.powi(step);
        let scales = [2.0 * lost_fraction, 2.0 * lost_fraction, 1.0, 1.0];
        let other = std::array::from_fn(|i| {
            (point[i] + scales[i] * random.random_range(-radius..radius)).clamp(0.0, 1.0)
        });
        let result = evaluate_point(other);
        if result.0 < best.0 {
            (point, best) = (other, result);
        }
    }
    best
}

fn main() {
    let random = &mut SmallRng::seed_from_u64(1);
    for fraction in [0.5, 0.1, 0.05, 0.02, 0.01] {
        let required = 100.0 * (1.0 - (1.0_f64 - fraction).powi(8));
        let lost_count = (fraction * FILE_ROWS).round() as usize;
        let rows = [40.0, 80.0, 128.0].map(|bits| bound_whole_rows(lost_count, bits));
        println!(
            "loss {fraction}: 8 samples {required:.2}, whole rows at 40, 80, 128 bits {rows:.2?}"
        );
        let padded = fraction * FILE_ROWS / ROW_COUNT as f64;
        // Tanner's bound holds for every set of symbols, if the second eigenvalue of A^T A is at most this.
        let eigenvalue =
            2.0 + (((WIDTH - 1) as f64).sqrt() + ((*LAYER_COUNT - 1) as f64).sqrt()).powi(2);
        let ratio = eigenvalue / (WIDTH * *LAYER_COUNT) as f64;
        println!("  spectral {:.2}", 100.0 * padded / (ratio + (1.0 - ratio) * padded));
        for has_pages in [false, true] {
            let (bound, mixture) = search_mixtures(padded, has_pages, random);
            println!("  {} levels {bound:.2} for {mixture:.3?}", 2 + u8::from(has_pages));
        }
    }
}
