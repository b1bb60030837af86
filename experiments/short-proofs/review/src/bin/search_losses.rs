//! Searches the real layout of a file for the loss that the fewest tuples detect. Hashes are free.

use clap::Parser;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use short_proofs_review::{LAYER_COUNT, Layout, Level, WIDTH};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_310_728)]
    size_bytes: usize,
    /// From coarse to fine. Each level also refines losses of the previous one
    #[arg(long, value_delimiter = ',', default_value = "rows")]
    levels: Vec<Level>,
    #[arg(long, value_delimiter = ',', default_value = "0.01,0.05,0.1,0.5")]
    lost_fractions: Vec<f64>,
    /// The unit updates of one annealing run, in millions
    #[arg(long, default_value_t = 4)]
    million_updates: usize,
    /// The initial values of `softness`, which rewards a tuple with k lost units by softness^k
    #[arg(long, value_delimiter = ',', default_value = "0,0.3,0.6")]
    softnesses: Vec<f32>,
    #[arg(long, value_delimiter = ',', default_value = "0.15,0.4")]
    temperatures: Vec<f32>,
    /// The shares of the loss that the previous level selects before the refinement
    #[arg(long, value_delimiter = ',', default_value = "0.5,1")]
    coarse_shares: Vec<f64>,
    /// Before a refinement, inverts this fraction of the units, which gives rows of two densities
    #[arg(long, default_value_t = 0.0)]
    inverted_fraction: f64,
    /// Overrides the symbols per page, so that a small file has all three levels
    #[arg(long)]
    page_symbols: Option<usize>,
    #[arg(long, default_value_t = 300)]
    power_iterations: usize,
    /// The number of mask keys, as for an owner who grinds the file
    #[arg(long, default_value_t = 1)]
    key_count: u64,
}

struct Graph {
    members: Vec<[u32; WIDTH]>,
    tuples: Vec<[u32; LAYER_COUNT]>,
    /// The units of the file, which precede those with padding.
    file_units: usize,
    unit_bytes: usize,
}

struct Loss<'a> {
    graph: &'a Graph,
    is_lost: Vec<bool>,
    lost_members: Vec<u8>,
    lost_count: usize,
}

impl Graph {
    fn new(layout: &Layout, level: Level, size_bytes: usize) -> Self {
        let members = layout.list_members(level);
        let mut tuples = vec![[u32::MAX; LAYER_COUNT]; members.len()];
        for (tuple, units) in members.iter().enumerate() {
            for &unit in units {
                let entry = &mut tuples[unit as usize][tuple * LAYER_COUNT / members.len()];
                assert_eq!(*entry, u32::MAX, "unit {unit} occurs twice in one layer");
                *entry = tuple as u32;
            }
        }
        let unit_bytes = 8 * layout.get_unit_symbols(level);
        Self { members, tuples, file_units: size_bytes / unit_bytes, unit_bytes }
    }

    /// Returns the second eigenvalue of `A^T A` and its eigenvector, by power iteration.
    fn compute_eigenpair(&self, iteration_count: usize, random: &mut SmallRng) -> (f64, Vec<f32>) {
        let mut vector = Vec::from_iter(self.tuples.iter().map(|_| random.random::<f32>()));
        let mut eigenvalue = 0.0;
        for _ in 0..iteration_count {
            let mean = vector.iter().map(|&x| f64::from(x)).sum::<f64>() / vector.len() as f64;
            let squares = vector.iter().map(|&x| (f64::from(x) - mean).powi(2));
            let norm = squares.sum::<f64>().sqrt();
            vector.iter_mut().for_each(|x| *x = ((f64::from(*x) - mean) / norm) as f32);
            let sum_entries = |values: &[f32], indexes: &[u32; 20]| -> f32 {
                indexes.iter().map(|&index| values[index as usize]).sum()
            };
            let sums = Vec::from_iter(self.members.iter().map(|units| sum_entries(&vector, units)));
            eigenvalue = sums.iter().map(|&x| f64::from(x * x)).sum();
            // The shift by 30 accelerates the convergence to the largest eigenvalue.
            for (x, tuples) in vector.iter_mut().zip(&self.tuples) {
                *x = sum_entries(&sums, tuples) - 30.0 * *x;
            }
        }
        (eigenvalue, vector)
    }
}

impl<'a> Loss<'a> {
    fn new(graph: &'a Graph, units: impl IntoIterator<Item = usize>) -> Self {
        let (is_lost, lost_members) = (vec![false; graph.file_units], vec![0; graph.members.len()]);
        let mut loss = Self { graph, is_lost, lost_members, lost_count: 0 };
        units.into_iter().for_each(|unit| loss.flip_unit(unit));
        loss
    }

    fn flip_unit(&mut self, unit: usize) {
        self.is_lost[unit] ^= true;
        let change = if self.is_lost[unit] { 1 } else { -1 };
        self.lost_count = self.lost_count.wrapping_add_signed(change as isize);
        for &tuple in &self.graph.tuples[unit] {
            let count = &mut self.lost_members[tuple as usize];
            *count = count.wrapping_add_signed(change);
        }
    }

    /// Returns the reward that the tuples of `unit` forgo if it is lost.
    fn compute_cost(&self, unit: usize, steps: &[f32; 32]) -> f32 {
        let own = u8::from(self.is_lost[unit]);
        let counts = self.graph.tuples[unit].iter().map(|&t| self.lost_members[t as usize] - own);
        counts.map(|count| steps[usize::from(count) % 32]).sum()
    }

    /// Flips the cheapest units, in batches, until exactly `target` are lost.
    fn adjust_count(&mut self, target: usize) {
        let steps = list_reward_steps(0.1);
        while self.lost_count != target {
            let has_excess = self.lost_count > target;
            let sign = if has_excess { -1.0 } else { 1.0 };
            let units = (0..self.is_lost.len()).filter(|&unit| self.is_lost[unit] == has_excess);
            let mut costs = Vec::from_iter(units.map(|u| (sign * self.compute_cost(u, &steps), u)));
            let batch = self.lost_count.abs_diff(target).div_ceil(32);
            costs.select_nth_unstable_by(batch - 1, |a, b| a.0.total_cmp(&b.0));
            costs[..batch].iter().for_each(|&(_, unit)| self.flip_unit(unit));
        }
    }

    /// Heat-bath annealing. A controller adjusts the reward for a lost unit to hold `target`.
    fn anneal_loss(&mut self, target: usize, schedule: (f32, f32, usize), random: &mut SmallRng) {
        let (softness, temperature, sweep_count) = schedule;
        let initial_steps = list_reward_steps(softness);
        let costs = (0..self.is_lost.len()).map(|unit| self.compute_cost(unit, &initial_steps));
        let mut costs = Vec::from_iter(costs);
        let mut reward = *costs.select_nth_unstable_by(target, f32::total_cmp).1;
        for sweep in 0..sweep_count {
            let remaining = 1.0 - sweep as f32 / sweep_count as f32;
            let steps = list_reward_steps(softness * remaining.sqrt());
            let temperature = temperature * (0.1 + 0.9 * remaining) * (1.0 - softness * remaining);
            for unit in 0..self.is_lost.len() {
                let others = self.lost_count - usize::from(self.is_lost[unit]);
                let error = (target as f32 - 0.5 - others as f32) / target as f32;
                reward += 4.0 * error / self.is_lost.len() as f32;
                let excess =
                    (self.compute_cost(unit, &steps) - reward - 30.0 * error) / temperature;
                let is_lost = excess < 12.0 && random.random::<f32>() * (1.0 + excess.exp()) < 1.0;
                if is_lost != self.is_lost[unit] {
                    self.flip_unit(unit);
                }
            }
        }
        self.adjust_count(target);
    }

    fn compute_detection(&self) -> f64 {
        let is_damaged = |units: &&[u32; WIDTH]| {
            units.iter().any(|&unit| self.is_lost.get(unit as usize) == Some(&true))
        };
        100.0 * self.graph.members.iter().filter(is_damaged).count() as f64
            / self.graph.members.len() as f64
    }
}

fn list_reward_steps(softness: f32) -> [f32; 32] {
    std::array::from_fn(|count| (softness.powi(count as i32) * (1.0 - softness)).max(1e-20))
}

/// Returns the least detection of all schedules from `start`, with its lost units.
fn search_schedules(
    arguments: &Arguments,
    (graph, start, target): (&Graph, &[usize], usize),
    random: &mut SmallRng,
) -> (f64, Vec<usize>) {
    let sweep_count = arguments.million_updates * 1_000_000 / graph.file_units;
    let mut schedules = vec![(0.0, 0.0, 0)];
    for &softness in &arguments.softnesses {
        schedules.extend(arguments.temperatures.iter().map(|&t| (softness, t, sweep_count)));
    }
    let results = schedules.into_iter().map(|schedule| {
        let mut loss = Loss::new(graph, start.iter().copied());
        loss.adjust_count(target);
        loss.anneal_loss(target, schedule, random);
        (
            loss.compute_detection(),
            Vec::from_iter((0..graph.file_units).filter(|&u| loss.is_lost[u])),
        )
    });
    results.min_by(|a, b| a.0.total_cmp(&b.0)).expect("schedules is not empty")
}

fn main() {
    let arguments = Arguments::parse();
    let random = &mut SmallRng::seed_from_u64(1);
    for key_index in 0..arguments.key_count {
        let size_bytes = arguments.size_bytes;
        let mut layout =
            Layout::new(*blake3::hash(&key_index.to_le_bytes()).as_bytes(), size_bytes);
        layout.page_symbols = arguments.page_symbols.unwrap_or(layout.page_symbols);
        let levels = arguments.levels.iter();
        let graphs = Vec::from_iter(levels.map(|&level| Graph::new(&layout, level, size_bytes)));
        let eigenpairs = Vec::from_iter(
            graphs.iter().map(|graph| graph.compute_eigenpair(arguments.power_iterations, random)),
        );
        for &fraction in &arguments.lost_fractions {
            let count_units = |graph: &Graph, fraction: f64| {
                (fraction * size_bytes as f64 / graph.unit_bytes as f64).round().max(1.0) as usize
            };
            let mut previous_best = Vec::new();
            for (index, (graph, (eigenvalue, vector))) in graphs.iter().zip(&eigenpairs).enumerate()
            {
                let target = count_units(graph, fraction);
                let mut order = Vec::from_iter(0..graph.file_units);
                order.sort_by(|&a, &b| vector[a].total_cmp(&vector[b]));
                let spectral =
                    Loss::new(graph, order[..target].iter().copied()).compute_detection();
                let mut best =
                    search_schedules(&arguments, (graph, &order[..target], target), random);
                print!(
                    "size {size_bytes} key {key_index} {:?} ({}) loss {:.5}: eigenvalue {eigenvalue:.1}, spectral {spectral:.3}, annealed {:.3}",
                    arguments.levels[index],
                    graph.members.len(),
                    (target * graph.unit_bytes) as f64 / size_bytes as f64,
                    best.0
                );
                for &share in arguments.coarse_shares.iter().filter(|_| index > 0) {
                    let coarse = &graphs[index - 1];
                    let coarse_target = count_units(coarse, share * fraction);
                    let (_, units) = search_schedules(
                        &arguments,
                        (coarse, &previous_best, coarse_target),
                        random,
                    );
                    let parts = coarse.unit_bytes / graph.unit_bytes;
                    let is_lost = |unit: &usize| {
                        units.binary_search(&(unit / parts)).is_ok()
                            != random.random_bool(arguments.inverted_fraction)
                    };
                    let start = Vec::from_iter((0..graph.file_units).filter(is_lost));
                    let refined = search_schedules(&arguments, (graph, &start, target), random);
                    print!(", from share {share} {:.3}", refined.0);
                    if refined.0 < best.0 {
                        best = refined;
                    }
                }
                println!();
                previous_best = best.1;
            }
        }
    }
}
