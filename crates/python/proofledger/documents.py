"""The JSON documents of the HTTP API. generate_documents.py writes this file."""

from __future__ import annotations

from typing import Literal, NotRequired, TypeAlias, TypedDict

BlsPublicKey: TypeAlias = str


BlsSignature: TypeAlias = str


ChallengeId: TypeAlias = int


CustomerId: TypeAlias = int


Digest: TypeAlias = str


EpochIndex: TypeAlias = int


class Incarnation(TypedDict):
    generation: int
    incarnation_id: Digest


class SetQuota(TypedDict):
    challenge_quota: int
    customer: CustomerId
    extent_quota: int


class MarketOperation11(TypedDict):
    set_quota: SetQuota


OfferOrigin: TypeAlias = Literal['market', 'insufficient_collateral']


class Opening(TypedDict):
    challenge_count: int
    first_challenge: ChallengeId
    last_challenge: ChallengeId
    sequence: NotRequired[int | None]


ProofScheme: TypeAlias = Literal['token', 'merkle', 'compact']


ProposalKind: TypeAlias = Literal['committee', 'parameters']


class ScheduleMaintenance(TypedDict):
    round_count: int


class ProviderAction4(TypedDict):
    schedule_maintenance: ScheduleMaintenance


class SetUrl(TypedDict):
    url: NotRequired[str | None]


class ProviderAction5(TypedDict):
    set_url: SetUrl


ProviderId: TypeAlias = int


PublicKey: TypeAlias = str


class Quota(TypedDict):
    challenge_quota: int
    extent_quota: int


Rejection: TypeAlias = Literal[
    'overloaded',
    'not_ready',
    'undecided',
    'unknown_signer',
    'invalid_signature',
    'invalid_proof_count',
    'unknown_slot',
    'wrong_provider',
    'invalid_evidence',
    'future_period',
    'unknown_challenge',
    'too_late',
    'expiry_too_far',
    'quota_exceeded',
    'future_sequence',
    'sequence_used',
    'unknown_provider',
    'unexpected_identifier',
    'invalid_public_key',
    'limit_exceeded',
    'inactive_kind',
    'unexpected_version',
    'no_scheduled_upgrade',
    'duplicate_key',
    'unknown_offer',
    'insufficient_collateral',
    'too_many_offers',
    'invalid_adoption',
    'duplicate_deposit',
    'conflicting_deposit',
    'in_grace',
    'unauthorized_key',
    'missing_approval',
    'invalid_authority',
    'too_many_operations',
    'invalid_maintenance',
    'provider_in_maintenance',
    'unknown_customer',
    'unknown_slash',
    'duplicate_refund',
    'invalid_length',
    'invalid_proposal',
    'no_pending_proposal',
    'invalid_url',
    'unknown_key',
    'invalid_extent',
    'wrong_customer',
    'extents_disabled',
    'unknown',
]


RestartKind: TypeAlias = Literal['migration', 'recovery']


class RunningDigests(TypedDict):
    events: Digest
    periods: Digest
    slashes: Digest


Signature: TypeAlias = str


SlotChangeReason: TypeAlias = Literal[
    'accepted',
    'released',
    'evicted',
    'insufficient_collateral',
    'notice_ended',
    'customer_changed',
    'migrated',
]


class SlotContent(TypedDict):
    commitment: Digest
    size_bytes: int


SlotId: TypeAlias = int


class SlotRecord(TypedDict):
    content: SlotContent
    provider: ProviderId


class SnapshotSummary(TypedDict):
    byte_count: int
    state_digest: Digest


ValidatorId: TypeAlias = int


Verdict: TypeAlias = Literal['missing', 'not_missing', 'proved', 'answered', 'not_owed']


U32: TypeAlias = int


U64: TypeAlias = int


U8: TypeAlias = int


class Account1(TypedDict):
    provider: ProviderId


class Account2(TypedDict):
    customer: CustomerId


Account: TypeAlias = Account1 | Account2


class Announcement(TypedDict):
    deadline_round: U64
    saturated_rounds: int


class Approval(TypedDict):
    public_key: PublicKey
    signature: Signature


class Authority(TypedDict):
    public_keys: list[PublicKey]
    threshold: int


class AuthorityAction1(TypedDict):
    set_authority: Authority


class RotateMarketKey(TypedDict):
    public_key: PublicKey


class AuthorityAction2(TypedDict):
    rotate_market_key: RotateMarketKey


class CancelProposal(TypedDict):
    kind: ProposalKind


class AuthorityAction6(TypedDict):
    cancel_proposal: CancelProposal


class ChallengeTiming(TypedDict):
    announcement: NotRequired[Announcement | None]
    seeded_round: NotRequired[U64 | None]


class CheckpointLogs(TypedDict):
    earlier: RunningDigests
    event_bytes: int
    event_count: int
    event_start: int
    events_digest: Digest


class CheckpointTiming(TypedDict):
    closed_period_deadline: NotRequired[U64 | None]
    closed_round: U64
    period_opened_round: U64
    saturated_rounds: int


class ClosedPeriod(TypedDict):
    is_void: bool
    period: U32
    slot_count: int


class CompactAdoption(TypedDict):
    first_period: U32
    proof_sample_count: int
    response_sample_count: int


class CustomerAccount(TypedDict):
    challenge_quota: int
    customer: CustomerId
    extent_quota: NotRequired[int]
    filed_count: int
    key_index: NotRequired[U8]
    next_quota: NotRequired[Quota | None]
    period: U32
    public_key: PublicKey
    remaining_count: int
    remaining_extent_count: NotRequired[int]


class CustomerRecord(TypedDict):
    challenge_quota: int
    public_key: PublicKey


class EpochIdentity(TypedDict):
    committee_digest: Digest
    epoch: EpochIndex
    generation: int
    incarnation_id: Digest


class Withdrawal(TypedDict):
    added_debt: U64
    amount: U64
    provider: ProviderId
    withdrawn_total: U64


class EventBody3(TypedDict):
    withdrawal: Withdrawal


class KeyRotation(TypedDict):
    account: Account
    approval: Approval
    key_index: U8
    public_key: PublicKey
    signature: Signature


class ListedKey(TypedDict):
    activated_round: U64
    key_index: U8
    public_key: PublicKey


class Maintenance(TypedDict):
    end_round: U64
    start_round: U64


class RegisterCustomer(TypedDict):
    customer: CustomerId
    record: CustomerRecord


class MarketOperation2(TypedDict):
    register_customer: RegisterCustomer


class AddCollateral(TypedDict):
    amount: U64
    provider: ProviderId


class MarketOperation3(TypedDict):
    add_collateral: AddCollateral


class AssignSlot(TypedDict):
    record: SlotRecord
    slot: SlotId


class MarketOperation4(TypedDict):
    assign_slot: AssignSlot


class MoveSlot(TypedDict):
    provider: ProviderId
    slot: SlotId


class MarketOperation5(TypedDict):
    move_slot: MoveSlot


class ReleaseSlot(TypedDict):
    slot: SlotId


class MarketOperation6(TypedDict):
    release_slot: ReleaseSlot


class ScheduleUpgrade(TypedDict):
    first_period: U32
    protocol_version: U32


class MarketOperation7(TypedDict):
    schedule_upgrade: ScheduleUpgrade


class MarketOperation8(TypedDict):
    adopt_compact_scheme: CompactAdoption


class Deposit(TypedDict):
    amount: U64
    provider: ProviderId
    reference: Digest


class MarketOperation9(TypedDict):
    deposit: Deposit


class SetSlotCustomer(TypedDict):
    customer: NotRequired[CustomerId | None]
    slots: list[SlotId]


class MarketOperation10(TypedDict):
    set_slot_customer: SetSlotCustomer


class RefundSlash(TypedDict):
    amount: U64
    provider: ProviderId
    reason: str
    slash_sequence: int


class MarketOperation12(TypedDict):
    refund_slash: RefundSlash


class MarketOperation13(TypedDict):
    rotate_key: KeyRotation


class Offer(TypedDict):
    content: SlotContent
    is_accepted: bool
    origin: OfferOrigin
    provider: ProviderId
    sequence: int
    slot: SlotId


class OpenChallenge(TypedDict):
    challenge: ChallengeId
    earliest_deadline_round: U64
    extent_index: NotRequired[int | None]
    opening: NotRequired[Opening | None]
    seed: Digest
    slot: SlotId
    timing: NotRequired[ChallengeTiming | None]


class ParameterProposal(TypedDict):
    committee_digest: Digest
    eviction_miss_count: NotRequired[int | None]
    provider_extent_limit: NotRequired[int | None]
    slash_amount: NotRequired[U64 | None]


class PendingWithdrawal(TypedDict):
    amount: U64
    period: U32


class ScheduleRelease(TypedDict):
    slots: NotRequired[list[SlotId] | None]


class ProviderAction1(TypedDict):
    schedule_release: ScheduleRelease


class CancelRelease(TypedDict):
    slots: NotRequired[list[SlotId] | None]


class ProviderAction2(TypedDict):
    cancel_release: CancelRelease


class RequestWithdrawal(TypedDict):
    amount: U64


class ProviderAction3(TypedDict):
    request_withdrawal: RequestWithdrawal


ProviderAction: TypeAlias = (
    ProviderAction1
    | ProviderAction2
    | ProviderAction3
    | ProviderAction4
    | ProviderAction5
)


class ProviderRecord(TypedDict):
    collateral: U64
    public_key: PublicKey


class RecoveryPoint(TypedDict):
    commit_round: U64
    commit_time_ms: int


class ReleaseSummary(TypedDict):
    first_period: U32
    last_period: U32
    slot_count: int


class Restart(TypedDict):
    incarnation: Incarnation
    kind: RestartKind


class ScheduledUpgrade(TypedDict):
    first_period: U32
    protocol_version: U32


class Provider(TypedDict):
    key_index: int
    operation: ProviderAction
    provider: ProviderId


class SignedOperation3(TypedDict):
    provider: Provider


class Slash(TypedDict):
    amount: U64
    challenge: NotRequired[ChallengeId | None]
    checkpoint: U64
    period: U32
    provider: ProviderId
    sequence: int
    slot: SlotId
    time_ms: NotRequired[int | None]


class SlotChange(TypedDict):
    customer: NotRequired[CustomerId | None]
    previous_customer: NotRequired[CustomerId | None]
    previous_provider: NotRequired[ProviderId | None]
    provider: NotRequired[ProviderId | None]
    reason: SlotChangeReason
    slot: SlotId


class SlotInfo(TypedDict):
    content: SlotContent
    customer: NotRequired[CustomerId | None]
    is_proved: bool
    next_customer: NotRequired[CustomerId | None]
    next_provider: NotRequired[ProviderId | None]
    offer: NotRequired[Offer | None]
    period: U32
    proof_scheme: NotRequired[ProofScheme | None]
    provider: NotRequired[ProviderId | None]
    release_period: NotRequired[U32 | None]
    slot: SlotId


class ValidatorEntry(TypedDict):
    api_url: str
    bls_proof_of_possession: BlsSignature
    bls_public_key: BlsPublicKey
    name: str
    peer_address: str
    public_key: PublicKey
    stake: U64
    transport_public_key: PublicKey


class WithdrawnTotal(TypedDict):
    provider: ProviderId
    withdrawn_total: U64


class SetWithdrawnTotal(TypedDict):
    totals: list[WithdrawnTotal]


class AuthorityAction3(TypedDict):
    set_withdrawn_total: SetWithdrawnTotal


class AuthorityAction5(TypedDict):
    propose_parameters: ParameterProposal


class ChallengeInfo(OpenChallenge):
    content: SlotContent
    deadline_round: NotRequired[U64 | None]
    is_answered: bool
    period: U32
    provider: ProviderId


class CheckpointExtension(TypedDict):
    details_root: NotRequired[Digest | None]
    epoch: EpochIndex
    identity: NotRequired[EpochIdentity | None]
    logs: NotRequired[CheckpointLogs | None]
    next_epoch: NotRequired[Digest | None]
    opening_count: int
    postponed_rounds: int
    protocol_version: U32
    recovery_points: NotRequired[list[RecoveryPoint]]
    restart: NotRequired[Restart | None]
    scheduled_upgrade: NotRequired[ScheduledUpgrade | None]
    timing: NotRequired[CheckpointTiming | None]


class EventBody2(TypedDict):
    slot_changed: SlotChange


class RegisterProvider(TypedDict):
    provider: ProviderId
    record: ProviderRecord


class MarketOperation1(TypedDict):
    register_provider: RegisterProvider


MarketOperation: TypeAlias = (
    MarketOperation1
    | MarketOperation2
    | MarketOperation3
    | MarketOperation4
    | MarketOperation5
    | MarketOperation6
    | MarketOperation7
    | Literal['cancel_upgrade']
    | MarketOperation8
    | MarketOperation9
    | Literal['end_grace']
    | MarketOperation10
    | MarketOperation11
    | MarketOperation12
    | MarketOperation13
)


class Member(TypedDict):
    entry: ValidatorEntry
    id: ValidatorId


class ProviderLifecycle(TypedDict):
    maintenance: NotRequired[Maintenance | None]
    releases: NotRequired[ReleaseSummary | None]
    rotated_key: NotRequired[ListedKey | None]
    withdrawal: NotRequired[PendingWithdrawal | None]
    withdrawn_total: U64


class Market(TypedDict):
    key_index: int
    operation: MarketOperation


class SignedOperation1(TypedDict):
    market: Market


class Checkpoint(TypedDict):
    chain_id: Digest
    challenge_count: int
    closed_challenge_end: ChallengeId
    closed_challenge_start: ChallengeId
    closed_period: NotRequired[ClosedPeriod | None]
    commit_digest: Digest
    commit_index: U64
    commit_round: U64
    commit_time_ms: int
    extension: NotRequired[CheckpointExtension | None]
    index: U64
    missed_challenge_count: int
    missing_proof_count: int
    missing_root: Digest
    period: U32
    period_seed: Digest
    previous_digest: Digest
    provider_count: int
    provider_root: Digest
    round: U64
    slash_count: int
    slashes_digest: Digest
    snapshot: NotRequired[SnapshotSummary | None]


class CommitteeProposal(TypedDict):
    committee_digest: Digest
    validators: list[Member]


class ProviderAccount(TypedDict):
    collateral: U64
    debt: NotRequired[U64]
    lifecycle: NotRequired[ProviderLifecycle]
    next_sequence: NotRequired[int]
    offer_count: NotRequired[int]
    open_challenge_count: int
    owed_count: int
    pending_deposit: NotRequired[U64]
    period: U32
    proved_count: int
    provider: ProviderId
    public_key: PublicKey
    remaining_operation_count: NotRequired[int]
    url: NotRequired[str | None]


class AuthorityAction4(TypedDict):
    propose_committee: CommitteeProposal


AuthorityAction: TypeAlias = (
    AuthorityAction1
    | AuthorityAction2
    | AuthorityAction3
    | AuthorityAction4
    | AuthorityAction5
    | AuthorityAction6
)


class Authority1(TypedDict):
    operation: AuthorityAction
    signers: list[PublicKey]


class SignedOperation2(TypedDict):
    authority: Authority1


SignedOperation: TypeAlias = SignedOperation1 | SignedOperation2 | SignedOperation3


class OperationEvent(TypedDict):
    rejection: NotRequired[Rejection | None]
    sequence: int
    signed: SignedOperation


class EventBody1(TypedDict):
    operation: OperationEvent


EventBody: TypeAlias = EventBody1 | EventBody2 | EventBody3


class Event(TypedDict):
    body: EventBody
    period: U32
    sequence: int
    time_ms: NotRequired[int | None]
