//! No amount appears or disappears: what the events show as credited is in the providers' statuses,
//! or is slashed.

use proofledger_types::*;
use proofledger_validator::CertifiedView;

use super::Checker;
use crate::Counter;
use crate::violation::Checked;

/// The amounts after one checkpoint.
#[derive(Clone, Default)]
pub struct Amounts {
    /// The collateral and the withdrawn totals of all providers, by the events and slashes alone.
    held_amount: Amount,
    /// The deposits and refunds that the next period's opening credits.
    pending_amount: Amount,
    /// The collateral and the lifecycle of each provider in the reference ledger.
    balances: Vec<(Amount, ProviderLifecycle)>,
}

impl Amounts {
    pub fn new(registry: &Registry) -> Self {
        let held_amount = registry.providers.iter().map(|record| record.collateral).sum();
        Self { held_amount, ..Self::default() }
    }

    fn add_event(&mut self, event: &Event) {
        match event.get_applied_operation() {
            Some(MarketOperation::RegisterProvider { record, .. }) => {
                self.held_amount += record.collateral;
            }
            Some(
                MarketOperation::AddCollateral { amount, .. }
                | MarketOperation::Deposit { amount, .. }
                | MarketOperation::RefundSlash { amount, .. },
            ) => self.pending_amount += *amount,
            _ => {}
        }
        if let EventBody::Withdrawal { added_debt, .. } = event.body {
            self.held_amount += added_debt;
        }
    }
}

/// Returns the counter of `event`, if it has one.
fn find_counter(event: &Event) -> Option<Counter> {
    Some(match (&event.body, event.get_applied_operation()) {
        (_, Some(MarketOperation::RotateKey(_))) => Counter::Rotations,
        (_, Some(MarketOperation::RefundSlash { .. })) => Counter::Refunds,
        (EventBody::Withdrawal { added_debt: Amount(0), .. }, _) => Counter::Withdrawals,
        (EventBody::Withdrawal { .. }, _) => Counter::WithdrawalsWithDebt,
        (EventBody::SlotChanged(change), _) if change.reason == SlotChangeReason::NoticeEnded => {
            Counter::EndedNotices
        }
        (EventBody::Operation(event), _) => match event.signed {
            SignedOperation::Authority {
                operation: AuthorityAction::RotateMarketKey { .. },
                ..
            } => Counter::MarketRotations,
            _ => return None,
        },
        _ => return None,
    })
}

impl Checker<'_> {
    /// Checks the sum after `record`, which the reference ledger has just applied.
    pub(super) fn check_amounts(&mut self, record: &CheckpointRecord) -> Checked {
        let index = record.checkpoint.index;
        self.amounts.truncate(index.0 as usize);
        let previous = self.amounts.last().expect("genesis has an entry");
        let mut amounts = Amounts { balances: self.ledger.list_balances(), ..*previous };
        for event in &record.events {
            amounts.add_event(event);
            find_counter(event).inspect(|&counter| self.report.counters.add(counter, 1));
        }
        if record.checkpoint.closed_period.is_some() {
            amounts.held_amount += std::mem::take(&mut amounts.pending_amount);
        }
        amounts.held_amount -= record.slashes.iter().map(|slash| slash.amount).sum::<Amount>();
        let balances = amounts.balances.iter();
        let expected: Amount = balances.map(|balance| balance.0 + balance.1.withdrawn_total).sum();
        ensure!(
            Conservation,
            amounts.held_amount == expected,
            "the events and slashes up to checkpoint {index} give the sum {}, expected {expected}",
            amounts.held_amount
        );
        self.amounts.push(amounts);
        Ok(())
    }

    /// Compares the certified statuses with the balances that have passed [`Self::check_amounts`].
    pub fn check_balances(&self, view: &CertifiedView) -> Checked {
        let index = view.certified.checkpoint.index;
        let proofs = (0..).map_while(|provider| view.statuses.prove_status(ProviderId(provider)));
        let actual = Vec::from_iter(proofs.map(|it| (it.status.collateral, it.status.lifecycle)));
        let expected = &self.amounts[index.0 as usize].balances;
        ensure!(
            Conservation,
            actual == *expected,
            "checkpoint {index} has the (collateral, lifecycle) {actual:?}, expected {expected:?}"
        );
        Ok(())
    }
}
