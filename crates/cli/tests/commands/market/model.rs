//! Two operators run random commands under faults, and the event log must agree with what they print.
//!
//! The network is one that release 0.4.0 stored with an interrupted command, after `migrate`. Each
//! payment has an amount of its own, and each order is a content and a customer.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::process::{Command, Stdio};
use std::time::Duration;

use proofledger_types::{Digest, Event, MarketOperation};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use super::payments::start_migrated_network;
use super::resume::displace_results;
use crate::harness::{BINARY, WorkingDirectory, wait_until};
use crate::network::RECOVER_COMMAND;

/// The stored network has only smaller deposits and fewer slots.
const FIRST_AMOUNT: u64 = 1000;
const FIRST_SLOT: u32 = 11;

/// The byte of a commitment, and a customer.
type Order = (u8, u32);

#[derive(Clone, Debug)]
enum Input {
    Orders(Vec<Order>),
    ReferencedPayments(Vec<u64>),
    NamedPayments(Vec<u64>),
    SinglePayment(u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Kill(Duration),
    LostOutput,
    /// A kill, and the loss of the journal.
    LostJournal(Duration),
}

#[derive(Clone, Debug)]
struct Task {
    operator: usize,
    input: Input,
    fault: Fault,
}

/// What the commands have printed.
#[derive(Default)]
struct Reports {
    slots: BTreeMap<Order, u32>,
    amounts: BTreeSet<u64>,
    /// The payments that a command of the present history has printed as `applied`.
    applied_amounts: BTreeSet<u64>,
}

struct Model<'a> {
    directory: &'a WorkingDirectory,
    rng: StdRng,
    key_index: usize,
    next_amount: u64,
    referenced_payments: Vec<u64>,
    named_payments: Vec<u64>,
    /// The file of each operator, which its journal has seen.
    order_files: [Vec<Order>; 2],
    /// Their slots are released or moved, so only a journal that has them knows them.
    retired_orders: BTreeSet<Order>,
    reports: Reports,
}

impl Model<'_> {
    fn get_key_name(&self, operator: usize) -> String {
        match (operator, self.key_index) {
            (0, 0) => "market.key".into(),
            (_, index) => format!("operator-{operator}/{index}.key"),
        }
    }

    fn build_command(&self, operator: usize, arguments: &str) -> Command {
        let arguments = format!("market {arguments} --json --key {}", self.get_key_name(operator));
        let mut command = self.directory.build_command(&arguments);
        command.env("XDG_STATE_HOME", self.directory.get_path(&format!("operator-{operator}")));
        command
    }

    /// Writes the file of `task`, and returns the arguments of its command.
    fn prepare_task(&self, Task { operator, input, .. }: &Task) -> String {
        let (name, table, arguments) = match input {
            Input::SinglePayment(amount) => {
                return format!("add-collateral --provider 0 --amount {amount}");
            }
            Input::Orders(orders) => {
                let rows = orders
                    .iter()
                    .map(|&(byte, customer)| format!("0,{},9,{customer}\n", Digest([byte; 32])));
                let header = "provider,commitment,size_bytes,slot_customer\n";
                ("orders", header.to_owned() + &String::from_iter(rows), "assign")
            }
            Input::ReferencedPayments(amounts) => {
                let rows = String::from_iter(
                    amounts.iter().map(|amount| format!("0,{amount},P-{amount}\n")),
                );
                (
                    "references",
                    format!("provider,amount,deposit_reference\n{rows}"),
                    "add-collateral",
                )
            }
            Input::NamedPayments(amounts) => {
                let rows = String::from_iter(amounts.iter().map(|amount| format!("0,{amount}\n")));
                (
                    "named",
                    format!("provider,amount\n{rows}"),
                    "add-collateral --idempotency-key payouts",
                )
            }
        };
        let name = format!("operator-{operator}/{name}.csv");
        self.directory.write_file(&name, table);
        format!("{arguments} --from-csv {name}")
    }

    /// Runs the command of `task` with its fault, and then again as its errors advise. Returns its rows.
    fn run_task(&self, task: &Task) -> Vec<Value> {
        let (mut arguments, operator) = (self.prepare_task(task), task.operator);
        let journal = format!("{}.journal", self.get_key_name(operator));
        if task.fault != Fault::None {
            // The command cannot print its result, so its repetition is never a new payment.
            let open_device = || Stdio::from(File::create("/dev/full").unwrap());
            let mut command = self.build_command(operator, &arguments);
            let mut process = command.stdout(open_device()).stderr(open_device()).spawn().unwrap();
            if let Fault::Kill(delay) | Fault::LostJournal(delay) = task.fault {
                std::thread::sleep(delay);
                process.kill().unwrap();
            }
            process.wait().unwrap();
        }
        if let Fault::LostJournal(_) = task.fault {
            let entries = fs::read_dir(self.directory.get_path(&journal)).into_iter().flatten();
            entries.for_each(|entry| fs::remove_file(entry.unwrap().path()).unwrap());
        }
        let mut rows = Vec::new();
        wait_until(|| {
            let output = self.build_command(operator, &arguments).output().unwrap();
            let error = String::from_utf8(output.stderr).unwrap();
            if output.status.success() {
                let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
                rows.clone_from(summary["rows"].as_array().unwrap());
            } else if error.contains("does not have the journal of that key") {
                arguments += &format!(" --journal-directory {journal}");
            } else {
                let is_transient =
                    ["\"unknown_result\"", "\"unavailable\""].iter().any(|it| error.contains(it));
                assert!(is_transient, "{task:?}: {error}");
            }
            output.status.success()
        });
        rows
    }

    fn record_rows(&mut self, task: &Task, rows: &[Value]) {
        let amounts = match &task.input {
            Input::Orders(orders) => {
                assert_eq!(rows.len(), orders.len());
                for (&order, row) in orders.iter().zip(rows) {
                    let slot = row["slot"].as_u64().unwrap() as u32;
                    assert_eq!(
                        *self.reports.slots.entry(order).or_insert(slot),
                        slot,
                        "{order:?} of {task:?}"
                    );
                }
                return;
            }
            Input::ReferencedPayments(amounts) | Input::NamedPayments(amounts) => amounts,
            Input::SinglePayment(amount) => &vec![*amount],
        };
        assert_eq!(
            Vec::from_iter(rows.iter().map(|row| row["amount"].as_u64().unwrap())),
            *amounts
        );
        self.reports.amounts.extend(amounts);
    }

    fn draw_amounts(&mut self) -> Vec<u64> {
        let first = self.next_amount;
        self.next_amount += self.rng.random_range(1..40);
        Vec::from_iter(first..self.next_amount)
    }

    /// `kind` selects the input. Only a command that runs alone loses its journal.
    fn draw_task(&mut self, operator: usize, kind: usize, may_lose_journal: bool) -> Task {
        let delay = Duration::from_millis(self.rng.random_range(0..1000));
        let fault = match self.rng.random_range(0..5) {
            0 => Fault::None,
            1 => Fault::LostOutput,
            2 | 3 if may_lose_journal && kind != 4 => Fault::LostJournal(delay),
            _ => Fault::Kill(delay),
        };
        if let Fault::LostJournal(_) = fault {
            self.order_files[operator].retain(|order| !self.retired_orders.contains(order));
            self.order_files[operator].truncate(if kind < 2 { usize::MAX } else { 0 });
        }
        let input = match kind {
            0 | 1 => {
                for _ in 0..self.rng.random_range(1..20) {
                    let order = (self.rng.random_range(0..80), self.rng.random_range(0..2));
                    let file = &mut self.order_files[operator];
                    if !file.contains(&order) && !self.retired_orders.contains(&order) {
                        file.push(order);
                    }
                }
                self.order_files[operator].shuffle(&mut self.rng);
                Input::Orders(self.order_files[operator].clone())
            }
            2 => {
                let amounts = self.draw_amounts();
                self.referenced_payments.extend(amounts);
                self.referenced_payments.shuffle(&mut self.rng);
                let count = self.rng.random_range(1..=self.referenced_payments.len());
                Input::ReferencedPayments(self.referenced_payments[..count].to_vec())
            }
            3 => {
                let amounts = self.draw_amounts();
                self.named_payments.extend(amounts);
                self.named_payments.shuffle(&mut self.rng);
                Input::NamedPayments(self.named_payments.clone())
            }
            _ => Input::SinglePayment(self.draw_amounts()[0]),
        };
        Task { operator, input, fault }
    }

    /// Runs `task` while no other command runs, so only its own row can be `applied`.
    fn run_alone(&mut self, task: &Task) {
        let rows = self.run_task(task);
        for row in &rows {
            let Some(amount) = row["amount"].as_u64() else { break };
            let is_new = self.reports.applied_amounts.insert(amount);
            let is_applied = row["result"] == "applied";
            assert!(
                is_applied == is_new || is_new && task.fault != Fault::None,
                "{row} of {task:?}"
            );
        }
        self.record_rows(task, &rows);
    }

    fn run_pair(&mut self, kind: usize) {
        let first = self.draw_task(0, kind, false);
        let other_kind = if self.rng.random() { kind } else { self.rng.random_range(0..3) };
        let mut second = self.draw_task(1, if other_kind == 3 { 4 } else { other_kind }, false);
        if other_kind == 3 {
            second.input = first.input.clone();
        }
        let (tasks, model) = ([first, second], &*self);
        let results = std::thread::scope(|scope| {
            tasks
                .each_ref()
                .map(|task| scope.spawn(move || model.run_task(task)))
                .map(|it| it.join().unwrap())
        });
        tasks.iter().zip(results).for_each(|(task, rows)| self.record_rows(task, &rows));
        self.reports.applied_amounts.clone_from(&self.reports.amounts);
    }

    fn run_rounds(&mut self) {
        for kind in 0..5 {
            self.run_pair(kind);
            let operator = self.rng.random_range(0..2);
            let task = self.draw_task(operator, kind, true);
            self.run_alone(&task);
        }
        self.retire_order();
        self.correct_named_payment();
    }

    fn run_plain_command(&self, arguments: &str) -> Result<(), String> {
        let journal = format!("--journal-directory operator-0/{}", rand::random::<u64>());
        let output = self.build_command(0, &format!("{arguments} {journal}")).output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    }

    fn retire_order(&mut self) {
        let (&order, slot) = self.reports.slots.iter().choose(&mut self.rng).unwrap();
        let change = if self.rng.random() { "release" } else { "move --provider 2" };
        self.run_plain_command(&format!("{change} --slot {slot}")).unwrap();
        self.retired_orders.insert(order);
    }

    /// The command has a new journal.
    fn correct_named_payment(&mut self) {
        let mut amounts = self.named_payments.clone();
        amounts[0] = self.draw_amounts()[0];
        let task = Task { operator: 0, input: Input::NamedPayments(amounts), fault: Fault::None };
        let error = self.run_plain_command(&self.prepare_task(&task)).unwrap_err();
        assert!(error.contains("idempotency_key_reused"), "{error}");
    }

    fn rotate_key(&mut self) {
        let new_name = format!("operator-0/{}.key", self.key_index + 1);
        self.directory.run_command(&format!("keygen {new_name}"));
        let mut command = self.build_command(0, &format!("rotate-market-key --new-key {new_name}"));
        assert!(command.output().unwrap().status.success());
        self.key_index += 1;
        self.share_key();
    }

    fn share_key(&self) {
        let [source, destination] =
            [0, 1].map(|it| self.directory.get_path(&self.get_key_name(it)));
        fs::copy(source, destination).unwrap();
    }

    fn assert_log_agrees(&self) {
        let (mut amounts, mut slots) = (Vec::new(), BTreeMap::new());
        let next_sequence = self.directory.query_json("status")["ledger"]["market_sequence"].take();
        let mut lines = String::new();
        let last_field =
            format!("\"sequence\":{},\"signed\":{{\"market\"", next_sequence.as_u64().unwrap() - 1);
        wait_until(|| {
            lines = self.directory.run_command("market log --json");
            lines.contains(&last_field)
        });
        for event in lines.lines().map(|line| serde_json::from_str::<Event>(line).unwrap()) {
            match event.get_applied_operation() {
                Some(MarketOperation::Deposit { amount, .. }) if amount.0 >= FIRST_AMOUNT => {
                    amounts.push(amount.0);
                }
                Some(MarketOperation::AssignSlot { slot, record }) if slot.0 >= FIRST_SLOT => {
                    slots.insert(slot.0, (record.content.commitment.0[0], None));
                }
                Some(MarketOperation::SetSlotCustomer { customer, slots: labeled }) => {
                    labeled.iter().for_each(|slot| {
                        slots.get_mut(&slot.0).unwrap().1 = customer.map(|it| it.0)
                    });
                }
                _ => {}
            }
        }
        amounts.sort_unstable();
        assert_eq!(amounts, Vec::from_iter(self.reports.amounts.iter().copied()));
        let expected = self
            .reports
            .slots
            .iter()
            .map(|(&(byte, customer), &slot)| (slot, (byte, Some(customer))));
        assert_eq!(slots, BTreeMap::from_iter(expected));
        assert_eq!(slots.len(), self.reports.slots.len(), "two orders have one slot");
    }
}

fn wait_for_network(directory: &WorkingDirectory) {
    wait_until(|| directory.try_command("status").is_ok_and(|text| !text.contains("STALE")));
}

#[test]
fn random_commands_of_two_operators_take_effect_once() {
    let seed = std::env::var("PROOFLEDGER_MODEL_SEED").map_or(1, |text| text.parse().unwrap());
    let (network, validators) = start_migrated_network();
    let directory = &network.directory;
    let mut model = Model {
        directory,
        rng: StdRng::seed_from_u64(seed),
        key_index: 0,
        next_amount: FIRST_AMOUNT,
        referenced_payments: Vec::new(),
        named_payments: Vec::new(),
        order_files: Default::default(),
        retired_orders: BTreeSet::new(),
        reports: Reports::default(),
    };
    fs::create_dir(directory.get_path("operator-1")).unwrap();
    model.share_key();
    let public_key = directory.run_command("keygen second.key");
    directory.run_command(&format!(
        "market register-customer --challenge-quota 1 --public-key {public_key}"
    ));
    model.run_rounds();
    model.rotate_key();
    model.run_rounds();

    // Validators forget the results of a command that has lost its output.
    let task = Task { fault: Fault::None, ..model.draw_task(1, 4, false) };
    let mut process = model.build_command(1, &model.prepare_task(&task));
    let open_device = || File::create("/dev/full").unwrap();
    process.stdout(open_device()).stderr(open_device()).status().unwrap();
    displace_results(directory, &model.get_key_name(0));
    model.run_alone(&Task { fault: Fault::Kill(Duration::from_millis(100)), ..task });
    model.assert_log_agrees();

    let copy_data = |source: &str, destination: &str| {
        for index in 0..4 {
            let [source, destination] = [source, destination]
                .map(|name| directory.get_path(&format!("validator-{index}/{name}")));
            _ = fs::remove_dir_all(&destination);
            assert!(
                Command::new("cp")
                    .arg("-a")
                    .args([source, destination])
                    .status()
                    .unwrap()
                    .success()
            );
        }
    };
    drop(validators);
    copy_data("data", "backup");
    let validators = network.start_validators(BINARY);
    wait_for_network(directory);
    let kept_amounts = model.reports.applied_amounts.clone();
    let lost_tasks = Vec::from_iter((0..5).map(|kind| model.draw_task(kind % 2, kind, false)));
    lost_tasks.iter().for_each(|task| model.run_alone(task));
    drop(validators);
    copy_data("backup", "data");
    let report = directory.try_command(RECOVER_COMMAND).unwrap_err();
    let (_, index) = report.rsplit_once("confirm with --checkpoint ").expect(&report);
    directory.run_command(&format!("{RECOVER_COMMAND} --checkpoint {index}"));
    let _validators = network.start_validators(BINARY);
    wait_for_network(directory);
    model.reports.applied_amounts = kept_amounts;
    lost_tasks.iter().for_each(|task| model.run_alone(task));
    model.rotate_key();
    model.run_rounds();
    model.assert_log_agrees();
}
