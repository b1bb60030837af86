//! Protocol versions 1 to 4 give the results of their releases, bit for bit.
//!
//! Those releases computed the expected digests from the same histories, so neither the digests nor
//! the generator may change.

use proofledger_types::*;

use crate::harness::*;

const COMMIT_COUNT: usize = 1500;
/// Computed by b134e3c.
const EXPECTED_DIGESTS: [&str; 6] = [
    "1655b7feeaf941949455965c662f8fe5e9ccf3efc379376af4276123d51c9f14",
    "9c4ea42b04c59517786be924b6a7651b5d54b3d646bca93cb43dc28d39a095c1",
    "5b137fe371c837b3beae2417e535dd4981bef3a63d85a04a220dbf61c02473ca",
    "611147ecb05fd42342ecad5582e5c8b15cd949d6f0e48f29c754ea01bdc134c0",
    "fbafa9c2925454b9cdef1ab306bb3a457fdc43a898c62118a5dfa1239e8c4bfa",
    "549892b071de137dabf189eb48cf18754271b4ce06a1727e8bc092a6d3821a71",
];

/// Computed by 3e8063d.
const EXPECTED_UPGRADE_DIGESTS: [&str; 6] = [
    "b6c28871e387def1d97774e032cf80d97ebcf62629f2bb4785eef782466d9715",
    "26f183b30a8fc8f392eddf3f63d00d886d3ae6778d906c40c00e37f1fa3b0ea5",
    "47a4c02ba3df62d709be199e135087d27c895176fd99965cd5e634f223eb77ec",
    "2bf0fb701038c72b2d535d92c2397e1560e969d790140270d47df5be631040b1",
    "e528fa2002369a4494d09bf17ac0e45fd635cfede743e852f4229b0e140de9c3",
    "9cf31f32cb572217a84e316af723230f2b2fcf78fcdf00bee4bfe84da4d81a33",
];

/// Computed by ad9a83b, for version 3 and then for version 4.
const EXPECTED_STREAM_DIGESTS: [[&str; 6]; 2] = [
    [
        "835307654c09406676e9a264d0a812e6b6a8f2bd96f3028a34457e956eaccfa8",
        "792fb752e5ab020c6a0b28b488c73c3d8cfc37bc9d3eb06187523a5de17a5554",
        "458abc41af7a63cfb9f053ab0cc0f140b7b608ef7bf050d719766da130f6c6d7",
        "9302a27e12ef5c1f9885b04fef021e4180d0a3b7680150896305413013bdfdf4",
        "2208734cf4f05053c4295e509847e55cd1942e6dae8ee190d6b5e702f4f9ed2a",
        "b2124ef1adb354810498e694ce6b31e23b28f2b85578052c6dcfbc44b5ef89cc",
    ],
    [
        "a15dc6955295e20859be529e7b09598f6f9cbc7b7c7dcd59c2108101189bba84",
        "8f66e00e94d279a23a068cceab9ef9e279d09eee313ce2c6dc91f39b84495acc",
        "afa77aec53d6117a5a38cb28d1d0198d671f37ccd268e1628f75701d1e4c3484",
        "8ab928e03e2c68c61b933b055019975b41c735bd092850f56acebe22f77752be",
        "d81bd572a1b57b43f8588ad937f5b597cf59b9197bba3b6a53d91a9d17e96868",
        "2df464ccb65c73bcfdc80fddcee8538b34c50f6b28ade532414e3a5fc7eccb3d",
    ],
];

/// Returns a chain that starts in `version`, with four validators of the given `stakes`.
pub fn start_in_version(
    version: u32,
    parameters: Parameters,
    stakes: [u64; 4],
    registry: Registry,
) -> Harness {
    let genesis =
        Genesis { version, ..SEED.build_genesis(parameters, &stakes.map(Stake), &registry) };
    Harness::from_genesis(Chain::new(genesis).unwrap().into(), registry.into())
}

struct History {
    /// A hash chain replaces a library's generator, whose output may change.
    random_state: Digest,
    harness: Harness,
}

impl History {
    fn new(version: ProtocolVersion, seed: u64) -> Self {
        let parameters = Parameters {
            period_rounds: 8 + 13 * seed,
            response_window_rounds: 60 - 11 * seed,
            checkpoint_interval_rounds: 1 + 2 * seed,
            snapshot_interval_checkpoints: 1 + seed % 3,
            eviction_miss_count: seed as u32 % 4,
            ..build_parameters()
        };
        let mut registry = SEED.build_registry(3, 2, (0..20).map(|slot| ProviderId(slot % 3)));
        registry.providers[0].collateral = Amount(1050);
        registry.customers[1].challenge_quota = 1;
        let harness = start_in_version(version, parameters, [7, 1, 1, 1], registry);
        Self { random_state: Digest::hash_value("seed", &seed), harness }
    }

    fn draw_below(&mut self, limit: u32) -> u32 {
        self.random_state = Digest::hash_bytes(&self.random_state.0);
        u32::from_le_bytes(*self.random_state.0.first_chunk().unwrap()) % limit
    }

    fn generate_operation(&mut self, slot: SlotId, provider: ProviderId) -> MarketOperation {
        let status = self.harness.get_status();
        let new_slot = SlotId(status.slot_count + self.draw_below(2));
        let record = SlotRecord { provider, content: SEED.derive_slot_content(new_slot) };
        match self.draw_below(16) {
            0 => build_provider_registration(provider.0),
            1 => build_customer_registration(self.draw_below(status.customer_count + 1)),
            2 => MarketOperation::AddCollateral {
                provider,
                amount: Amount(self.draw_below(300).into()),
            },
            3 => MarketOperation::AssignSlot { slot: new_slot, record },
            4 => MarketOperation::ReleaseSlot { slot },
            5 if status.commit_index > 1000 => MarketOperation::RegisterProvider {
                provider,
                record: self.harness.registry.providers[0],
            },
            _ => MarketOperation::MoveSlot { slot, provider },
        }
    }

    fn generate_body(&mut self) -> Option<SubmissionBody> {
        let status = self.harness.get_status();
        let slots = [(); 4].map(|()| self.draw_below(status.slot_count + 1));
        let (slot, provider) = (SlotId(slots[0]), self.draw_below(status.provider_count + 1));
        let body = match self.draw_below(10) {
            0..4 => self.harness.build_proofs(&slots),
            4..6 => SubmissionBody::Challenge {
                customer: CustomerId(self.draw_below(status.customer_count)),
                slot,
                nonce: self.draw_below(2).into(),
                expiry_round: status.commit_round + u64::from(self.draw_below(60)),
            },
            6..8 => {
                let id = status.challenge_count.checked_sub((1 + self.draw_below(5)).into())?;
                self.harness.read_ledger().get_challenge(ChallengeId(id))?;
                self.harness.build_response(id)
            }
            _ => SubmissionBody::Market {
                sequence: status.market_sequence + u64::from(self.draw_below(2)),
                operation: self.generate_operation(slot, ProviderId(provider)),
            },
        };
        Some(match self.draw_below(12) {
            0 => forge_evidence(body),
            1 => replace_provider(body, provider % status.provider_count),
            _ => body,
        })
    }

    /// Returns a signed submission with a tag that version 1 lacks, and fields that are all zero.
    fn generate_unknown_submission(&mut self) -> Vec<u8> {
        let (tag_offset, sequence) =
            (self.draw_below(3) as u8, self.harness.get_status().market_sequence);
        let (seed, mut body) = match self.draw_below(2) {
            0 => (SEED.derive_provider_seed(ProviderId(0)), vec![4 + tag_offset]),
            _ => (SEED.derive_market_seed(), encode(&(3_u8, sequence, 6 + tag_offset))),
        };
        body.extend(vec![0; 4 * self.draw_below(4) as usize]);
        let identity = self.harness.chain.identity();
        body.extend(identity.sign_message(Domain::Submission, &seed.to_signing_key(), &body).0);
        body
    }

    fn generate_payload(&mut self) -> Vec<u8> {
        let index = (self.harness.records.len() as u64).saturating_sub(self.draw_below(2).into());
        let mut certificate = (index > 0 && self.draw_below(5) == 0)
            .then(|| self.harness.certify_checkpoint(CheckpointIndex(index)));
        if self.draw_below(300) == 0 {
            certificate.iter_mut().for_each(|certificate| certificate.signature.0[0] ^= 1);
        }
        let bodies: Vec<_> = (0..self.draw_below(6)).filter_map(|_| self.generate_body()).collect();
        self.harness.build_payload(certificate, &bodies)
    }

    /// Only validator 3 adds invalid submissions, so that the certificates of the others count.
    fn generate_payloads(&mut self) -> Vec<Vec<u8>> {
        let mut payloads: Vec<_> = (0..4).map(|_| self.generate_payload()).collect();
        match self.draw_below(8) {
            0 => *payloads[3].last_mut().unwrap() ^= 1,
            1 | 2 => payloads[3].extend(self.generate_unknown_submission()),
            _ => {}
        }
        payloads
    }

    /// Executes a commit, and returns a digest of `previous` and of its results. Its checkpoint covers
    /// the verdicts, the slashes, the provider statuses and the snapshots.
    fn hash_commit(&mut self, previous: Digest, extra_payload: Option<Vec<u8>>) -> Digest {
        let max_gap = match self.draw_below(200) {
            0 => 400,
            1..6 => 60,
            _ => 2,
        };
        let gap = u64::from(1 + self.draw_below(max_gap));
        let round = self.harness.get_status().commit_round + gap;
        let mut payloads = self.generate_payloads();
        payloads.extend(extra_payload);
        let output = self.harness.commit_payloads(round, &payloads);
        let checkpoint = output.records.last().map(|record| &record.checkpoint);
        Digest::hash_value(
            "commit",
            &(
                previous,
                output.ignored_blocks,
                checkpoint,
                output.snapshot.map(|bytes| bytes.to_vec()),
            ),
        )
    }

    fn compute_digest(mut self) -> Digest {
        let digest =
            (0..COMMIT_COUNT).fold(Digest::default(), |digest, _| self.hash_commit(digest, None));
        assert!(self.harness.list_slashes().len() > 100, "the history must be eventful");
        digest
    }

    /// Returns a payload that announces the next version, accepts an offer and, if `is_due`, schedules
    /// that version.
    fn generate_upgrade_payload(&mut self, is_due: bool) -> Vec<u8> {
        let slot = SlotId(self.draw_below(self.harness.get_status().slot_count));
        let ledger = self.harness.read_ledger();
        let (period, protocol_version) =
            (ledger.get_status().period, ledger.epoch().config().version + 1);
        let mut bodies = Vec::from_iter(ledger.get_offer(slot).map(|offer| {
            let evidence =
                Evidence::Token(offer.to_statement(ledger.epoch(), period).compute_token());
            let acceptances = vec![SlotAcceptance { slot, sequence: offer.sequence, evidence }];
            SubmissionBody::Acceptances { provider: offer.provider, period, acceptances }
        }));
        if is_due && ledger.get_scheduled_upgrade().is_none() {
            let operation = MarketOperation::ScheduleUpgrade { protocol_version, first_period: 0 };
            let sequence = ledger.get_status().market_sequence;
            bodies.push(SubmissionBody::Market { sequence, operation });
        }
        self.harness.build_support_payload(protocol_version, &bodies)
    }

    /// Like [`Self::compute_digest`], up to the checkpoint that ends version 2.
    fn compute_upgrade_digest(mut self) -> Digest {
        let mut digest = Digest::default();
        loop {
            let next_epoch = (0..).find_map(|commit_count| {
                self.harness.is_revealing = self.draw_below(4) > 0;
                let payload = self.generate_upgrade_payload(commit_count > COMMIT_COUNT / 2);
                digest = self.hash_commit(digest, Some(payload));
                self.harness.executor.get_next_epoch()
            });
            if next_epoch.unwrap().protocol_version == 3 {
                assert!(
                    self.harness.list_missed_challenges().len() > 20,
                    "the history must be eventful"
                );
                return digest;
            }
            self.harness.start_next_epoch();
        }
    }

    /// Draws what the next commits report about clearing and overload.
    fn draw_stream_state(&mut self) {
        let round = self.harness.get_status().commit_round;
        self.harness.streams = StreamState {
            is_witnessed: false,
            max_settled_round: (self.draw_below(6) == 0).then_some(round),
            is_saturated: false,
            is_outage: false,
            saturated_stake: Stake([0, 0, 0, 0, 1, 3, 7, 10][self.draw_below(8) as usize]),
            is_delayed: self.draw_below(3) == 0,
        };
    }

    /// Returns a payload with a batch of challenges and a deposit, whose reference may be used.
    fn generate_stream_payload(&mut self) -> Vec<u8> {
        let status = self.harness.get_status();
        let challenges = SubmissionBody::Challenges {
            customer: CustomerId(0),
            slots: (0..3).map(|_| SlotId(self.draw_below(status.slot_count))).collect(),
            first_nonce: self.draw_below(1000).into(),
            expiry_round: status.commit_round + 20,
        };
        let operation = MarketOperation::Deposit {
            provider: ProviderId(self.draw_below(status.provider_count)),
            amount: Amount(self.draw_below(2000).into()),
            reference: Digest([self.draw_below(64) as u8; 32]),
        };
        let deposit = SubmissionBody::Market { sequence: status.market_sequence, operation };
        self.harness.build_payload(None, &[challenges, deposit])
    }

    /// Like [`Self::compute_digest`], with acceptances, late reveals, unsettled rounds and overload.
    fn compute_stream_digest(mut self) -> Digest {
        let mut digest = Digest::default();
        for _ in 0..COMMIT_COUNT {
            if self.draw_below(12) == 0 {
                self.draw_stream_state();
            }
            self.harness.is_revealing = self.draw_below(4) > 0;
            let payload = match self.draw_below(4) {
                0 => self.generate_stream_payload(),
                _ => self.generate_upgrade_payload(false),
            };
            digest = self.hash_commit(digest, Some(payload));
        }
        let counts =
            [self.harness.list_slashes().len(), self.harness.list_missed_challenges().len()];
        assert!(counts.iter().all(|&count| count > 10), "the history must be eventful: {counts:?}");
        digest
    }
}

#[test]
fn pseudo_random_histories_have_the_digests_of_the_first_release() {
    let digests = [0, 1, 2, 3, 4, 5].map(|seed| History::new(1, seed).compute_digest().to_string());
    assert_eq!(digests, EXPECTED_DIGESTS);
}

#[test]
fn histories_up_to_version_3_have_the_digests_of_the_second_release() {
    let start_history = |seed: u64| History::new(1 + seed as u32 % 2, seed);
    let digests =
        [0, 1, 2, 3, 4, 5].map(|seed| start_history(seed).compute_upgrade_digest().to_string());
    assert_eq!(digests, EXPECTED_UPGRADE_DIGESTS);
}

#[test]
fn histories_of_versions_3_and_4_have_the_digests_of_the_fourth_release() {
    let compute_digest = |version, seed| History::new(version, seed).compute_stream_digest();
    let digests = [3, 4]
        .map(|version| [0, 1, 2, 3, 4, 5].map(|seed| compute_digest(version, seed).to_string()));
    assert_eq!(digests, EXPECTED_STREAM_DIGESTS);
}
