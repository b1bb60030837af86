//! A validator that misbehaves on command. `proofledger bench` runs it for Byzantine faults.

mod censor;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::map_request_with_state;
use clap::Parser;
use parking_lot::Mutex;
use proofledger_adversary::{Adversary, Behaviors};
use proofledger_api::Sequencing;
use proofledger_node::{Extension, NodeArguments};
use proofledger_types::{Epoch, ValidatorId};
use proofledger_validator::{Config, EvaluatorEffect, EvaluatorReport, PeerMessage};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A proofledger validator with Byzantine behaviors, for fault tests only
#[derive(Parser)]
enum Command {
    /// Run the validator. Control lines on standard input switch its behaviors
    Node(NodeArguments),
}

struct Byzantine(Mutex<Adversary>);

impl Byzantine {
    fn get_behaviors(&self) -> Behaviors {
        self.0.lock().behaviors
    }
}

impl Extension for Byzantine {
    const WRAPS_SUBMISSIONS: bool = true;

    fn new(config: &Config) -> Self {
        let epoch = config.chain.genesis_epoch().clone();
        Self(Mutex::new(Adversary::new(epoch, config.keys.clone())))
    }

    fn start_epoch(&self, epoch: &Arc<Epoch>) {
        self.0.lock().start_epoch(epoch.clone());
    }

    fn set_behaviors(&self, names: &[String]) -> anyhow::Result<()> {
        let mut behaviors = Behaviors::default();
        for name in names {
            *match name.as_str() {
                "censor" => &mut behaviors.censor,
                "equivocate" => &mut behaviors.equivocate,
                "withhold" => &mut behaviors.withhold,
                "bad_votes" => &mut behaviors.bad_votes,
                _ => anyhow::bail!("unknown behavior {name:?}"),
            } = true;
        }
        self.0.lock().behaviors = behaviors;
        Ok(())
    }

    fn rewrites_messages(&self) -> bool {
        let behaviors = self.get_behaviors();
        behaviors.equivocate || behaviors.withhold || behaviors.bad_votes
    }

    fn rewrite_message(
        &self,
        peer: ValidatorId,
        message: &PeerMessage,
    ) -> Option<(PeerMessage, Duration)> {
        self.0.lock().rewrite_message(peer, message)
    }

    fn rewrite_effects(&self, effects: &mut Vec<EvaluatorEffect>) {
        let adversary = self.0.lock();
        effects.retain_mut(|effect| match effect {
            EvaluatorEffect::Report(EvaluatorReport::Voted { vote, .. }) => {
                adversary.rewrite_vote(vote);
                true
            }
            EvaluatorEffect::PublishChallenges(_)
            | EvaluatorEffect::PublishEndorsed(_)
            | EvaluatorEffect::PublishView(_) => !adversary.behaviors.censor,
            _ => true,
        });
    }

    fn wrap_sequencing(self: Arc<Self>, inner: Arc<dyn Sequencing>) -> Arc<dyn Sequencing> {
        Arc::new(censor::CensoringSequencer { byzantine: self, inner })
    }

    fn wrap_router(self: Arc<Self>, router: Router) -> Router {
        router
            .layer(map_request_with_state(self.clone(), censor::hide_open_challenges))
            .layer(map_request_with_state(self, censor::omit_certified_receipts))
    }
}

fn main() -> anyhow::Result<()> {
    let Command::Node(arguments) = Command::parse();
    arguments.run_extended::<Byzantine>()
}
