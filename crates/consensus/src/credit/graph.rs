//! The uncommitted blocks, and who is charged for each of them.

use std::collections::BTreeMap;

use proofledger_protocol::{Digest, MAX_VALIDATORS, ValidatorIndex};

use crate::dag::{Node, NodeId};
use crate::view::View;

/// The fixed-size fields of an encoded block.
const BLOCK_OVERHEAD_BYTES: usize = 128;

/// Returns about the size of an uncommitted block in a fetch response.
pub(super) fn compute_transfer_bytes(node: &Node) -> usize {
    let block = &node.get_envelope().block;
    compute_header_bytes(block.header().parent_ages.len()) + block.payload().len()
}

/// Returns that size for a block without a payload.
pub(super) fn compute_header_bytes(validator_count: usize) -> usize {
    BLOCK_OVERHEAD_BYTES + validator_count * (1 + size_of::<Digest>())
}

/// A set of validators that is merged without allocation.
#[derive(Clone, Copy, Default)]
struct AuthorSet([u64; MAX_VALIDATORS.div_ceil(64)]);

impl AuthorSet {
    fn insert(&mut self, author: ValidatorIndex) {
        self.0[author.to_usize() / 64] |= 1 << (author.to_usize() % 64);
    }

    fn contains(&self, author: ValidatorIndex) -> bool {
        self.0[author.to_usize() / 64] & 1 << (author.to_usize() % 64) != 0
    }

    fn extend(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(word, other)| *word |= other);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Payment {
    Free,
    ChargedTo(ValidatorIndex),
    Unpaid,
}

struct Entry {
    id: NodeId,
    author: ValidatorIndex,
    byte_count: usize,
    payment: Payment,
    /// The indexes of the uncommitted parents. It is empty unless the entry began as unpaid.
    parents: Vec<usize>,
}

/// No ancestor of a free or charged block is unpaid.
pub(super) struct CostGraph {
    /// Sorted by `id`.
    entries: Vec<Entry>,
    /// The indexes of the entries that were paid for since the graph was built, in order.
    payments: Vec<usize>,
    /// For each author, the bytes that are charged to it.
    pub debts: Vec<usize>,
}

impl CostGraph {
    /// The history of the own blocks is charged as `payers` says, or else to each block's author.
    pub fn build(view: &View, payers: &BTreeMap<NodeId, ValidatorIndex>) -> Self {
        let (committee, own_floor) = (view.epoch.committee(), view.state.get_floor(&view.epoch));
        let entries = view.dag.iter_uncommitted(view.get_shared_floor()).map(|(id, node)| Entry {
            id,
            author: node.reference.author,
            byte_count: compute_transfer_bytes(node),
            payment: Payment::Free,
            parents: Vec::new(),
        });
        let debts = vec![0; committee.size()];
        let mut graph = Self { entries: entries.collect(), payments: Vec::new(), debts };
        // For each entry, the authors of that block and of its descendants.
        let mut referrers = vec![AuthorSet::default(); graph.entries.len()];
        for index in (0..graph.entries.len()).rev() {
            let Entry { id, author, byte_count, .. } = graph.entries[index];
            let (mut authors, mut parents) = (referrers[index], Vec::new());
            authors.insert(author);
            view.dag.visit_parents(view.dag.get_node(id), |parent_id, parent| {
                if !parent.is_committed {
                    parents.extend(graph.find_index(parent_id));
                }
            });
            parents.iter().for_each(|&parent| referrers[parent].extend(authors));
            let members = committee.iter_validators().filter(|&member| authors.contains(member));
            let stake = members.map(|member| committee.get_stake(member)).sum();
            let entry = &mut graph.entries[index];
            if !view.own_index.is_some_and(|own_index| authors.contains(own_index)) {
                if !committee.exceeds_one_third(stake) {
                    (entry.payment, entry.parents) = (Payment::Unpaid, parents);
                }
            } else if !committee.is_quorum(stake) && !view.is_own(author) && id.round > own_floor {
                let payer = payers.get(&id).copied().unwrap_or(author);
                entry.payment = Payment::ChargedTo(payer);
                graph.debts[payer.to_usize()] += byte_count;
            }
        }
        graph
    }

    fn find_index(&self, id: NodeId) -> Option<usize> {
        self.entries.binary_search_by_key(&id, |entry| entry.id).ok()
    }

    fn find_unpaid(&self, id: NodeId) -> Option<usize> {
        self.find_index(id).filter(|&index| self.entries[index].payment == Payment::Unpaid)
    }

    pub fn is_paid(&self, id: NodeId) -> bool {
        self.find_unpaid(id).is_none()
    }

    /// Iterates over the unpaid blocks and their authors, from the lowest round.
    pub fn iter_unpaid(&self) -> impl Iterator<Item = (NodeId, ValidatorIndex)> {
        let unpaid = self.entries.iter().filter(|entry| entry.payment == Payment::Unpaid);
        unpaid.map(|entry| (entry.id, entry.author))
    }

    /// Iterates over the blocks that are charged to another author than their own.
    pub fn iter_foreign_payers(&self) -> impl Iterator<Item = (NodeId, ValidatorIndex)> {
        self.entries.iter().filter_map(|entry| match entry.payment {
            Payment::ChargedTo(payer) if payer != entry.author => Some((entry.id, payer)),
            _ => None,
        })
    }

    /// Charges the author of `id` for its unpaid history, if that has at most `max_bytes`. Returns
    /// whether `id` is paid for.
    pub fn pay_for_history(&mut self, id: NodeId, max_bytes: usize) -> bool {
        let Some(root) = self.find_unpaid(id) else { return true };
        let (payer, savepoint) = (self.entries[root].author, self.create_savepoint());
        let max_debt = self.debts[payer.to_usize()].saturating_add(max_bytes);
        let mut stack = vec![root];
        while let Some(index) = stack.pop() {
            let entry = &mut self.entries[index];
            if entry.payment != Payment::Unpaid {
                continue;
            }
            entry.payment = Payment::ChargedTo(payer);
            self.payments.push(index);
            self.debts[payer.to_usize()] += entry.byte_count;
            stack.extend(&entry.parents);
            if self.debts[payer.to_usize()] > max_debt {
                self.roll_back(savepoint);
                return false;
            }
        }
        true
    }

    /// Returns the debt of the author of `id` if it paid for that block, or 0 if it need not.
    pub fn compute_debt_with(&mut self, id: NodeId) -> usize {
        let Some(index) = self.find_unpaid(id) else { return 0 };
        let savepoint = self.create_savepoint();
        self.pay_for_history(id, usize::MAX);
        let debt = self.debts[self.entries[index].author.to_usize()];
        self.roll_back(savepoint);
        debt
    }

    pub fn create_savepoint(&self) -> usize {
        self.payments.len()
    }

    /// Undoes the payments since `savepoint`.
    pub fn roll_back(&mut self, savepoint: usize) {
        for index in self.payments.drain(savepoint..) {
            let entry = &mut self.entries[index];
            if let Payment::ChargedTo(payer) =
                std::mem::replace(&mut entry.payment, Payment::Unpaid)
            {
                self.debts[payer.to_usize()] -= entry.byte_count;
            }
        }
    }
}
