//! Shows the coalition every validator's state, and carries out its actions.

use std::time::Duration;

use proofledger_consensus::Message;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{EpochIndex, ValidatorId};
use proofledger_validator::{PeerMessage, extract_votes};
use rand::SeedableRng;

use super::process::{Input, Process};
use super::{Event, Simulation};
use crate::coalition::{Coalition, LinkAction};
use crate::network::HostId;
use crate::violation::Checked;
use crate::{Counter, Fault, FaultKind, Occasion, ParentSelection, Random, Strategy, Trigger};

/// Makes virtual time pass during an endless exchange of requests and answers.
const REPLY_DELAY: Duration = Duration::from_millis(1);

impl Simulation<'_> {
    /// Closes the connections of `members`. The coalition opens its own, outside the network.
    pub(super) fn start_coalition(&mut self, members: &[ValidatorId], strategy: Strategy) {
        assert!(self.coalition.is_none(), "two faults with Attack::Coalition overlap");
        for &member in members {
            for peer in self.schedule.iter_hosts() {
                if let Some(connection) = self.network.get_link(peer, member).connection {
                    self.report_disconnection(peer, member, connection);
                }
            }
        }
        let (seed, random) = (TestnetSeed(self.schedule.seed), Random::from_rng(&mut self.random));
        self.coalition =
            Some(Coalition::new(self.chain.clone(), seed, members.to_vec(), strategy, random));
    }

    pub(super) fn stop_coalition(&mut self) -> Checked {
        self.coalition.as_mut().expect("a coalition is active").disconnect_all_except(&[]);
        self.execute_coalition_actions()?;
        self.coalition = None;
        Ok(())
    }

    pub(super) fn show_message_to_coalition(
        &mut self,
        from: HostId,
        recipient: Option<ValidatorId>,
        epoch: EpochIndex,
        message: &PeerMessage,
    ) {
        let is_late = |fault: &Fault| {
            matches!(fault.kind, FaultKind::Partition { .. } | FaultKind::SlowLinks(_))
                && fault.validators.contains(&from.validator)
        };
        let is_ignored = !self.is_current_selected()
            || self.coalition.as_ref().is_some_and(|coalition| {
                coalition.strategy.parent_selections == [ParentSelection::Timely]
                    && recipient.is_none()
                    && self.iter_active_faults().any(is_late)
            });
        let Some(coalition) = self.coalition.as_mut().filter(|_| !is_ignored) else { return };
        coalition.select_epoch(epoch);
        match (recipient, message) {
            (None, PeerMessage::Consensus(Message::Block(envelope))) => {
                coalition.dag.factory.add_citable(envelope.block.reference());
                let config =
                    self.chain.get_epoch(epoch).expect("the checker knows the epoch").config();
                let votes = extract_votes(&envelope.block, config).map(|each| each.vote);
                let votes = votes.filter(|vote| vote.index > 0).chain(coalition.dag.newest_vote);
                coalition.dag.newest_vote = votes.max_by_key(|vote| vote.index);
                self.report_occasion(from, Occasion::Broadcast);
            }
            (None, PeerMessage::ClosingVote(vote)) => {
                coalition.dag.closing_vote = Some(*vote);
                self.report_occasion(from, Occasion::ClosingVote);
            }
            (Some(member), _) if coalition.is_connected(member, from.validator) => {
                coalition.handle_message(from.validator, member, message);
                self.events.push(self.now + REPLY_DELAY, Event::CoalitionReply);
            }
            _ => {}
        }
    }

    /// Lets the coalition react as soon as the current step of `id` has ended.
    pub(super) fn report_occasion(&mut self, id: HostId, occasion: Occasion) {
        if self.coalition.is_some() && !id.is_fork {
            self.events.push(self.now, Event::Occasion(id.validator, occasion));
        }
    }

    pub(super) fn handle_occasion(&mut self, victim: ValidatorId, occasion: Occasion) -> Checked {
        let Some(coalition) = &mut self.coalition else { return Ok(()) };
        let is_current = |process: &&Process| process.incarnation == self.incarnations.current;
        let process = self.hosts[HostId::from(victim).to_usize()].process.as_deref();
        let Some(process) = process.filter(is_current) else {
            return Ok(());
        };
        let epoch = process.sequencer.epoch().index();
        coalition.select_epoch(epoch);
        let processes = self.hosts.iter().filter_map(|host| host.process.as_deref());
        let states = (processes.filter(is_current).filter(|process| !process.id.is_fork))
            .filter(|process| process.sequencer.epoch().index() == epoch)
            .map(|process| (process.id.validator, process.sequencer.consensus()));
        let move_count = coalition.handle_occasion(&states.collect(), victim, occasion);
        if move_count > 0 {
            self.checker.report.counters.add(Counter::CoalitionMoves, move_count as u64);
            self.trigger_faults(victim, Trigger::CoalitionMove);
        }
        self.execute_coalition_actions()
    }

    pub(super) fn execute_coalition_actions(&mut self) -> Checked {
        let actions = self.coalition.as_mut().map(Coalition::take_actions);
        for (member, recipient, action) in actions.into_iter().flatten() {
            let (input, copy_count) = match action {
                LinkAction::Connect => (Input::Connected(member), 1),
                LinkAction::Disconnect => (Input::Disconnected(member), 1),
                LinkAction::Send { envelope, copy_count } => {
                    (Input::Message(member, self.encode_message(&envelope)?), copy_count)
                }
            };
            for input in std::iter::repeat_n(input, copy_count) {
                self.push_input(recipient.into(), input);
            }
        }
        Ok(())
    }
}
