//! A validator keeps the promises that a release before protocol version 3 has left in its log.

use proofledger_ledger::split_payload;
use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

const LABEL: Round = Round(14);
const DUE_ROUND: Round = Round(LABEL.0 + 16);

fn start_cluster() -> Cluster {
    let parameters = Parameters {
        signatures: SignatureMode::Simulated,
        period_rounds: 100,
        ..Default::default()
    };
    let stakes = [vec![Stake(1000); 4], vec![Stake(1); 28]].concat();
    let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    let genesis = Genesis { version: 2, ..SEED.build_genesis(parameters, &stakes, &registry) };
    let mut cluster = Cluster::new(genesis, registry);
    cluster.initialize_validators(4);
    cluster.run_until_round(LABEL - 1);
    cluster
}

impl Cluster {
    /// Returns a submission of the smallest items. The ledger cannot judge those of a later period.
    fn encode_empty_proofs(&self, provider: u32, period: Period, count: usize) -> Vec<u8> {
        let (provider, evidence) = (ProviderId(provider), Evidence::Merkle(Vec::new()));
        let proofs = vec![SlotProof { slot: SlotId(0), evidence }; count];
        let key = SEED.derive_provider_seed(provider).to_signing_key();
        encode(&SubmissionBody::Proofs { provider, period, proofs }.sign(&self.chain, &key))
    }

    /// Restarts validator 0 with `prefixes`, each with its author, in its log.
    fn restart_with_prefixes(&mut self, prefixes: impl IntoIterator<Item = (usize, Vec<u8>)>) {
        let commands = prefixes.into_iter().map(|(author, bytes)| {
            let start = PayloadPosition { round: LABEL, offset: 0 };
            let fragment = PrefixFragment { start, provider_count: 2, bytes: bytes.into() };
            LogCommand::AppendFragment(to_validator(author), fragment)
        });
        self.get_validator(0).writer.execute(commands.chain([LogCommand::Sync])).unwrap();
        self.stop_validator(0);
        self.start_validator(0);
    }

    /// Runs until validator 0 has proposed `round`, and returns the submissions of that block.
    fn run_until_proposal(&mut self, round: Round) -> Vec<u8> {
        self.run_until(|cluster| cluster.get_consensus(0).own_round() == round);
        let block = self.get_consensus(0).get_latest_block(to_validator(0)).unwrap();
        split_payload(block.payload(), self.chain.genesis_epoch().config()).unwrap().1.to_vec()
    }
}

#[test]
fn only_the_open_prefix_of_a_reused_label_is_forwarded() {
    let mut cluster = start_cluster();
    let [released, open] = [1, 2].map(|count| cluster.encode_empty_proofs(1, 9, count));
    let release = Vec::new();
    cluster.restart_with_prefixes([
        (4, released.clone()),
        (5, released),
        (4, release.clone()),
        (5, release),
        (4, open.clone()),
    ]);
    assert_eq!(cluster.run_until_proposal(DUE_ROUND), open);
}

#[test]
fn submissions_that_can_never_count_are_not_forwarded() {
    let mut cluster = start_cluster();
    let [without_items, wrong_provider, invalid_evidence, pending] =
        [(0, 9, 0), (1, 0, 1), (0, 0, 1), (0, 9, 1)]
            .map(|(provider, period, count)| cluster.encode_empty_proofs(provider, period, count));
    let mut forged = pending.clone();
    *forged.last_mut().unwrap() ^= 1;
    let bytes = [without_items, wrong_provider, invalid_evidence, forged, pending.clone()].concat();
    cluster.restart_with_prefixes([(4, bytes)]);
    assert_eq!(cluster.run_until_proposal(DUE_ROUND), pending);
}

#[test]
fn block_that_the_ledger_would_ignore_is_not_signed() {
    let mut cluster = start_cluster();
    let bytes = cluster.encode_empty_proofs(1, 9, 1811);
    cluster.restart_with_prefixes((4..32).map(|author| (author, bytes.clone())));
    cluster.run_until_proposal(DUE_ROUND - 1);
    cluster.obtain_receipt(0);
    cluster.run_until_proposal(Round(130));
    for Validator { slashes, ignored_block_count, .. } in cluster.validators.iter().flatten() {
        assert_eq!((slashes.as_slice(), *ignored_block_count), (&[][..], 0));
    }
}
