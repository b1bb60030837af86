//! Searches for the loss that the fewest tuples detect. The provider may keep every hash for free.
//!
//! The search starts with whole rows. Each further level splits the units of the previous one, and
//! continues from its best loss.

use clap::Parser;
use proofledger_protocol::compact::{LAYER_COUNT, TUPLE_WIDTH};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = TUPLE_WIDTH)]
    tuple_width: usize,
    #[arg(long, default_value_t = LAYER_COUNT as usize)]
    layer_count: usize,
    /// A multiple of --tuple-width
    #[arg(long, default_value_t = 1300)]
    row_count: usize,
    /// The pages per row, and then the symbols per page
    #[arg(long, value_delimiter = ',', default_value = "4,4")]
    splits: Vec<usize>,
    /// Keep the order of the parts in every split, which shows why they must be shuffled
    #[arg(long)]
    no_shuffle: bool,
    /// The moves of simulated annealing, per unit
    #[arg(long, default_value_t = 3000)]
    sweep_count: usize,
    #[arg(long, value_delimiter = ',', default_value = "0.001,0.01,0.05,0.1,0.3,0.5")]
    lost_fractions: Vec<f64>,
    #[arg(long, default_value_t = 7)]
    seed: u64,
}

/// One side of a regular bipartite graph.
struct Adjacency {
    degree: usize,
    neighbors: Vec<u32>,
}

impl Adjacency {
    fn count_vertices(&self) -> usize {
        self.neighbors.len() / self.degree
    }

    fn iter_neighbors(&self, vertex: usize) -> impl Iterator<Item = usize> {
        self.neighbors[vertex * self.degree..][..self.degree].iter().map(|&other| other as usize)
    }
}

struct Graph {
    /// The units of each tuple.
    members: Adjacency,
    /// The tuples of each unit.
    tuples: Adjacency,
}

impl Graph {
    fn new(members: Adjacency, layer_count: usize) -> Self {
        let unit_count = members.neighbors.len() / layer_count;
        let mut neighbors = vec![0; members.neighbors.len()];
        for (position, &unit) in members.neighbors.iter().enumerate() {
            neighbors[unit as usize * layer_count + position / unit_count] =
                (position / members.degree) as u32;
        }
        Self { members, tuples: Adjacency { degree: layer_count, neighbors } }
    }

    fn draw_bands(arguments: &Arguments, random: &mut SmallRng) -> Self {
        let layers = (0..arguments.layer_count).flat_map(|_| {
            let mut rows = Vec::from_iter(0..arguments.row_count as u32);
            rows.shuffle(random);
            rows
        });
        let members = Adjacency { degree: arguments.tuple_width, neighbors: layers.collect() };
        Self::new(members, arguments.layer_count)
    }

    /// Splits each unit and each tuple into `part_count` parts.
    fn split_units(&self, part_count: usize, is_shuffled: bool, random: &mut SmallRng) -> Self {
        let degree = self.members.degree;
        let mut neighbors = vec![0; self.members.neighbors.len() * part_count];
        for (position, &unit) in self.members.neighbors.iter().enumerate() {
            let mut parts = Vec::from_iter(0..part_count as u32);
            if is_shuffled {
                parts.shuffle(random);
            }
            for (tuple, part) in (position / degree * part_count..).zip(parts) {
                neighbors[tuple * degree + position % degree] = unit * part_count as u32 + part;
            }
        }
        Self::new(Adjacency { degree, neighbors }, self.tuples.degree)
    }

    /// Returns all units in the order of loss, for two greedy strategies: discard the unit that damages
    /// the fewest further tuples, and retain the tuple that needs the fewest further units.
    fn list_greedy_orders(&self) -> [Vec<usize>; 2] {
        let (discarded, _) = select_greedily(&self.tuples, &self.members);
        let (_, mut retained) = select_greedily(&self.members, &self.tuples);
        retained.reverse();
        [discarded, retained]
    }

    /// Anneals the loss of the first `lost_count` units of `order`. Returns the least number of damaged
    /// tuples, with an order that has it.
    fn anneal_loss(
        &self,
        mut order: Vec<usize>,
        lost_count: usize,
        (first_temperature, step_count): (f64, usize),
        random: &mut SmallRng,
    ) -> (i64, Vec<usize>) {
        let mut lost_members = vec![0_i8; self.members.count_vertices()];
        let mut update_unit = |unit: usize, change: i8| -> i64 {
            let changes = self.tuples.iter_neighbors(unit).map(|tuple| {
                let was_damaged = lost_members[tuple] > 0;
                lost_members[tuple] += change;
                i64::from(lost_members[tuple] > 0) - i64::from(was_damaged)
            });
            changes.sum()
        };
        let mut damaged_count = order[..lost_count].iter().map(|&unit| update_unit(unit, 1)).sum();
        let mut best = (damaged_count, order.clone());
        for step in 0..step_count {
            let temperature = first_temperature * (1.0 - step as f64 / step_count as f64);
            let (lost, retained) =
                (random.random_range(..lost_count), random.random_range(lost_count..order.len()));
            let change = update_unit(order[lost], -1) + update_unit(order[retained], 1);
            if change <= 0 || random.random_bool((-change as f64 / temperature).exp()) {
                order.swap(lost, retained);
                damaged_count += change;
            } else {
                update_unit(order[retained], -1);
                update_unit(order[lost], 1);
            }
            if (step + 1) % order.len() == 0 && damaged_count < best.0 {
                best = (damaged_count, order.clone());
            }
        }
        best
    }
}

/// Selects all `left` vertices, each with the fewest neighbors that are not yet covered. Returns them in
/// that order, and the `right` vertices in the order in which they are covered.
fn select_greedily(left: &Adjacency, right: &Adjacency) -> (Vec<usize>, Vec<usize>) {
    let mut costs = vec![left.degree; left.count_vertices()];
    let mut is_selected = vec![false; left.count_vertices()];
    let mut is_covered = vec![false; right.count_vertices()];
    let mut buckets = vec![Vec::new(); left.degree + 1];
    buckets[left.degree].extend(0..left.count_vertices());
    let (mut selected, mut covered) = (Vec::new(), Vec::new());
    while let Some(vertex) = buckets.iter_mut().find_map(Vec::pop) {
        if std::mem::replace(&mut is_selected[vertex], true) {
            continue;
        }
        selected.push(vertex);
        for neighbor in left.iter_neighbors(vertex) {
            if !std::mem::replace(&mut is_covered[neighbor], true) {
                covered.push(neighbor);
                for other in right.iter_neighbors(neighbor) {
                    costs[other] -= 1;
                    buckets[costs[other]].push(other);
                }
            }
        }
    }
    (selected, covered)
}

fn main() {
    let arguments = Arguments::parse();
    let random = &mut SmallRng::seed_from_u64(arguments.seed);
    let mut graphs = vec![Graph::draw_bands(&arguments, random)];
    for (level, &part_count) in arguments.splits.iter().enumerate() {
        graphs.push(graphs[level].split_units(part_count, !arguments.no_shuffle, random));
    }
    for &lost_fraction in &arguments.lost_fractions {
        print!("loss of {lost_fraction}:");
        let mut coarse_order = Vec::new();
        for graph in &graphs {
            let unit_count = graph.tuples.count_vertices();
            let lost_count = (unit_count as f64 * lost_fraction).ceil() as usize;
            let mut orders = graph.list_greedy_orders().to_vec();
            if let Some(part_count) = unit_count.checked_div(coarse_order.len()) {
                let split_unit = |unit: &usize| unit * part_count..(unit + 1) * part_count;
                orders.push(coarse_order.iter().flat_map(split_unit).collect());
            }
            let step_count = arguments.sweep_count * unit_count;
            let starts = orders.iter().flat_map(|order| [(order, 0.3), (order, 1.0)]);
            let results = starts.map(|(order, temperature)| {
                graph.anneal_loss(order.clone(), lost_count, (temperature, step_count), random)
            });
            let (damaged_count, order) = results.min().expect("there are greedy orders");
            let percent = 100.0 * damaged_count as f64 / graph.members.count_vertices() as f64;
            print!(" {percent:.2}% with {unit_count} units;");
            coarse_order = order;
        }
        println!(" {:.2}% with 8 samples", 100.0 * (1.0 - (1.0 - lost_fraction).powi(8)));
    }
}
