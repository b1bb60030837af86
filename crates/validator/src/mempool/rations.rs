//! Each signer's debt: its bytes that changed nothing in the ledger, less those that did.
//!
//! A signature covers a whole submission, so one new item brings any padding into a fragment. Other
//! bytes turn out to be useless later: a challenge expires, or evidence counts through another
//! validator. A debt limits only its signer, and never keeps out new evidence.

use std::collections::HashMap;

use proofledger_types::Epoch;

use super::Signer;

/// A signer is over its ration if it owes this fraction, as a divisor, of the largest request.
const ALLOWANCE_DIVISOR: usize = 8;
/// The least repayment per block is this fraction, as a divisor, of the allowance.
const MIN_REPAYMENT_DIVISOR: usize = 64;

#[derive(Default)]
pub(super) struct Rations {
    debts: HashMap<Signer, usize>,
}

impl Rations {
    pub fn is_exceeded(&self, signer: Signer, epoch: &Epoch) -> bool {
        self.debts.get(&signer).is_some_and(|&debt| debt >= get_allowance(epoch))
    }

    pub fn record_bytes(&mut self, signer: Signer, useful_bytes: usize, useless_bytes: usize) {
        let debt = self.debts.remove(&signer).unwrap_or(0) + useless_bytes;
        if debt > useful_bytes {
            self.debts.insert(signer, debt - useful_bytes);
        }
    }

    /// Forgives the debtors equal parts of one block's repayment. So more debtors get no more bytes
    /// through, and all validators together forgive about one allowance per round.
    pub fn repay_debts(&mut self, epoch: &Epoch) {
        let repayment = get_allowance(epoch) / epoch.committee().size().min(MIN_REPAYMENT_DIVISOR);
        let part = repayment.div_ceil(self.debts.len().max(1));
        self.debts.retain(|_, debt| {
            *debt = debt.saturating_sub(part);
            *debt > 0
        });
    }
}

fn get_allowance(epoch: &Epoch) -> usize {
    epoch.limits().submit_bytes / ALLOWANCE_DIVISOR
}
