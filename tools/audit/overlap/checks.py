"""The promises that a record of overlapping faults is checked against. Each check yields its violations."""

from collections import Counter
from collections.abc import Callable, Iterator

from blake3 import blake3

from ..billing_model import BillingModel
from ..client import operations
from ..client.compact import EXTENT_SIZE
from ..client.events import ProviderSigned
from ..client.formats import ProofId, ResponseId, compute_committee_digest
from ..history_checks import (
    MAX_CERTIFICATE_LAG_ROUNDS,
    check_agreement,
    check_batching,
    check_certificates,
    measure_lags,
)
from ..schedule_checks import check_deadlines
from .outcome import Outcome
from .plan import BYZANTINE_VALIDATOR, GENESIS_SLOT_COUNT, STAKES, TRAP_SLOT, Role

Check = Callable[[Outcome], Iterator[str]]


def check_receipts(outcome: Outcome) -> Iterator[str]:
    for obligation, attempt in outcome.attempts:
        if attempt.has_honest_receipt and obligation in outcome.misses:
            yield f"missing despite an honest receipt: {attempt}"


def check_certified_receipts(outcome: Outcome) -> Iterator[str]:
    for obligation, attempt in outcome.attempts:
        is_covered = attempt.has_covering_receipt and attempt.evidence == "valid"
        if is_covered and obligation in outcome.misses:
            yield f"missing despite a covering receipt: {attempt}"


def check_confirmations(outcome: Outcome) -> Iterator[str]:
    for obligation, attempt in outcome.attempts:
        if attempt.is_confirmed and obligation in outcome.misses:
            yield f"missing although a certified status counted it: {attempt}"


def check_honest_providers(outcome: Outcome) -> Iterator[str]:
    """A gateway or a daemon that has a file misses nothing, and a rightly deleted file costs nothing."""
    plan, record = outcome.plan, outcome.record
    for period, slots in outcome.history.missing_slots.items():
        for slot in slots:
            if (
                plan.choose_proof(slot, period) == "valid"
                and plan.roles[slot] != Role.LATE
            ):
                yield f"the proof of honest slot {slot} in period {period} is missing"
    slashed_challenges = {slash.challenge for slash in outcome.history.slashes}
    for miss in outcome.history.missed_challenges:
        is_waived = (
            miss.slot in record.deleted_slots
            and outcome.is_waived_miss(miss)
            and miss.challenge not in slashed_challenges
        )
        if plan.choose_response(miss.slot) == "valid" and not is_waived:
            yield f"{miss} is of an honest slot"


def check_cheaters(outcome: Outcome) -> Iterator[str]:
    plan = outcome.plan
    for period, results in enumerate(outcome.logs.slot_results):
        unowed = {slot for slot, verdict, _ in results if verdict == "not_owed"}
        for slot in set(range(GENESIS_SLOT_COUNT)) - unowed:
            is_valid = plan.choose_proof(slot, period) == "valid"
            if not is_valid and ProofId(slot, period) not in outcome.misses:
                yield f"slot {slot} is proved in period {period} without valid evidence"
    for closed in outcome.record.closed_challenges:
        if (
            plan.choose_response(closed.slot) != "valid"
            and ResponseId(closed.challenge) not in outcome.misses
        ):
            yield f"{closed} had no valid response, and is not certified as missed"


def check_answers(outcome: Outcome) -> Iterator[str]:
    """An honest validator's answers verify, and its final rejections are true."""
    yield from outcome.record.invalid_answers
    for obligation, attempt in outcome.attempts:
        if attempt.evidence != "valid":
            if attempt.has_honest_receipt:
                yield f"invalid evidence was receipted: {attempt}"
        elif (
            attempt.rejection
            and attempt.slot not in outcome.released_slots
            and (attempt.rejection != "too_late" or obligation not in outcome.misses)
        ):
            yield f"valid evidence was falsely rejected: {attempt}"
    for closed in outcome.record.closed_challenges:
        if (closed.verdict == "missing") != (
            ResponseId(closed.challenge) in outcome.misses
        ):
            yield f"{closed} contradicts the certified misses"


def check_challenges(outcome: Outcome) -> Iterator[str]:
    """An acknowledged challenge is filed once, for its slot, and is never lost."""
    slots = {entry.challenge: entry.slot for entry in outcome.record.closed_challenges}
    identifiers: dict[int, int] = {}
    nonces: dict[int, int] = {}
    for filing in outcome.record.filings:
        if outcome.is_dropped(filing.generation, filing.challenge):
            continue
        if (
            identifiers.setdefault(filing.nonce, filing.challenge) != filing.challenge
            or nonces.setdefault(filing.challenge, filing.nonce) != filing.nonce
        ):
            yield f"{filing} has no unique identifier"
        slot = slots.get(filing.challenge, filing.slot)
        if (
            slot != filing.slot
            or filing.challenge >= outcome.checkpoints[-1].challenge_count
        ):
            yield f"{filing} is lost, or is for slot {slot}"


def check_slashes(outcome: Outcome) -> Iterator[str]:
    """Each missed (slot, period) is slashed once, from its provider, and nothing else is."""
    history, final = outcome.history, outcome.final
    missed = {(miss.slot, miss.period) for miss in history.missed_challenges}
    expected = {
        (miss.slot, miss.period)
        for miss in history.missed_challenges
        if miss.challenge < final.closed_challenge_end
        and not outcome.is_waived_miss(miss)
    }
    for period in range(final.period):
        expected.update((slot, period) for slot in history.missing_slots[period])
    counts = Counter((slash.slot, slash.period) for slash in history.slashes)
    for pair in expected - counts.keys():
        yield f"the miss of (slot, period) = {pair} was not slashed"
    for slash in history.slashes:
        pair = slash.slot, slash.period
        has_miss = pair in missed or ProofId(*pair) in outcome.misses
        if (
            counts[pair] > 1
            or not has_miss
            or slash.provider != outcome.plan.owners[slash.slot]
        ):
            yield f"{slash} is repeated, has no miss, or names another provider"


def check_finality(outcome: Outcome) -> Iterator[str]:
    """No generation has two histories, and only a recovery from backups abandons a certificate."""
    final = {entry.index: entry.compute_digest() for entry in outcome.checkpoints}
    digests: dict[tuple[int, int], str] = {}
    for generation, index, digest in outcome.record.certified_digests:
        if digests.setdefault((generation, index), digest) != digest:
            yield f"checkpoint {index} has two digests in generation {generation}"
        is_abandoned = any(
            index >= manifest.index
            for manifest in outcome.list_losses_after(generation)
        )
        if final.get(index, digest) != digest and not is_abandoned:
            yield f"checkpoint {index} of generation {generation} was replaced"


def check_epochs(outcome: Outcome) -> Iterator[str]:
    """Only the proposed committees sign, each in its own epochs, and only operators restart."""
    record, handovers = outcome.record, list(outcome.history.handovers)
    committees, kinds = [dict(enumerate(STAKES))], []
    digest, epoch = outcome.chain.committee_digest, 0
    for checkpoint in outcome.checkpoints:
        extension = checkpoint.get_extension()
        identity = extension.identity
        if extension.epoch != epoch or (
            identity and identity.committee_digest != digest
        ):
            yield f"checkpoint {checkpoint.index} of epoch {epoch} has {identity}"
        if extension.next_epoch is None:
            continue
        if not handovers or handovers[0].certified.checkpoint != checkpoint:
            yield f"checkpoint {checkpoint.index} has no handover"
            return
        members = handovers.pop(0).next_epoch.validators
        digest, epoch = compute_committee_digest(members), epoch + 1
        stakes = {member.id: member.entry.stake for member in members}
        if extension.restart:
            kinds.append(extension.restart.kind)
        if not extension.restart or stakes != committees[-1]:
            committees.append(stakes)
    if (committees[1:], kinds) != (record.committees, record.restart_kinds):
        yield f"the chain has the committees {committees} and the restarts {kinds}"


def check_grace(outcome: Outcome) -> Iterator[str]:
    """After a migration or a lost period, nothing is filed until `end_grace`, or closes until a window later."""
    window = outcome.chain.parameters.response_window_rounds
    end_times = [
        event.time_ms
        for event in outcome.logs.events
        if event.time_ms
        and (body := event.body.operation)
        and isinstance(
            body.signed.get_variant().decode_operation(), operations.EndGrace
        )
    ]
    for manifest in outcome.manifests.values():
        restart = manifest.get_extension().restart
        is_long = manifest in outcome.lossy_manifests or (
            restart and restart.kind == "migration"
        )
        end_ms = min(
            (time for time in end_times if time > manifest.commit_time_ms),
            default=2**64,
        )
        start_round = manifest.commit_round
        for checkpoint in outcome.checkpoints[manifest.index :]:
            if is_long and checkpoint.commit_time_ms < end_ms:
                start_round = checkpoint.commit_round
                if checkpoint.challenge_count != manifest.challenge_count:
                    yield f"checkpoint {checkpoint.index} files a challenge in the grace"
            if checkpoint.round >= start_round + window:
                break
            if (
                checkpoint.closed_period
                or checkpoint.closed_challenge_end != manifest.closed_challenge_end
            ):
                yield f"checkpoint {checkpoint.index} passes a deadline within a window of round {start_round}"


def check_operations(outcome: Outcome) -> Iterator[str]:
    """An acknowledged operation is in the log, and a deposit or a rotation is there once."""
    counts: Counter[tuple[object, ...]] = Counter()
    for event in outcome.logs.events:
        if (body := event.body.operation) is None or body.rejection:
            continue
        match (signed := body.signed.get_variant()).decode_operation():
            case operations.Deposit(provider, amount) if amount:
                counts["deposit", provider, amount] += 1
            case operations.ReleaseSlot(slot):
                counts["release_slot", slot, None] = 1
            case operations.RotateKey(public_key=public_key):
                counts["rotate_key", None, public_key] += 1
            case operations.RequestWithdrawal(amount) if isinstance(
                signed, ProviderSigned
            ):
                counts["request_withdrawal", signed.provider, amount] = 1
    for entry in outcome.record.acknowledgements:
        count = counts[entry.kind, entry.target, entry.value]
        # Only the market repeats its operations after a recovery from backups.
        is_lost = entry.kind == "request_withdrawal" and outcome.list_losses_after(
            entry.generation
        )
        if count != 1 and not is_lost:
            yield f"{entry} is in the log {count} times"


def check_accounts(outcome: Outcome) -> Iterator[str]:
    """Balances, withdrawals, keys and slot states follow from the logs."""
    model = BillingModel(outcome.logs, outcome.chain, is_waivable=outcome.is_waivable)
    model.replay_history()
    yield from (f"{name}: {description}" for name, description in model.violations)
    for provider, paid_total in outcome.record.paid_totals.items():
        account = model.accounts[provider]
        if max(account.withdrawn_total, account.requested_total) < paid_total:
            yield f"provider {provider} was paid {paid_total}, but has {account}"


def check_replaced_keys(outcome: Outcome) -> Iterator[str]:
    record = outcome.record
    challenges = {
        entry.challenge for entry in record.filings if entry.slot == TRAP_SLOT
    }
    challenges.update(
        entry.challenge for entry in record.closed_challenges if entry.slot == TRAP_SLOT
    )
    yield from (f"a replaced key has filed challenge {entry}" for entry in challenges)


def check_retrievals(outcome: Outcome) -> Iterator[str]:
    """A download has the file's bytes, and validators serve each answered extent."""
    for delivery in outcome.record.deliveries:
        expected = outcome.plan.derive_file(delivery.slot)
        if delivery.extent_index is not None:
            expected = expected[delivery.extent_index * EXTENT_SIZE :][:EXTENT_SIZE]
            is_dropped = outcome.is_dropped(
                delivery.generation, delivery.challenge or 0
            )
            if is_dropped or (delivery.digest is None and delivery.is_excused):
                continue
        if delivery.digest != blake3(expected).hexdigest():
            yield f"{delivery} does not have the file's bytes"


def check_certificate_lag(outcome: Outcome) -> Iterator[str]:
    record = outcome.record
    lags = measure_lags(
        record.sampled_checkpoints,
        record.rounds_without_quorum,
        has_byzantine_leaders=True,
    )
    for index, lag in lags.items():
        if lag > MAX_CERTIFICATE_LAG_ROUNDS:
            yield f"checkpoint {index} was certified after {lag} rounds"


def check_disks(outcome: Outcome) -> Iterator[str]:
    """A validator detects a backup of an earlier period, trusts an intact disk, and signs no round twice."""
    record = outcome.record
    yield from record.misjudged_disks
    for validator in (
        record.equivocators - record.excused_validators - {BYZANTINE_VALIDATOR}
    ):
        yield f"honest validator {validator} signed two blocks for one round"


CHECKS: dict[str, Check] = {
    "receipts": check_receipts,
    "certified_receipts": check_certified_receipts,
    "confirmations": check_confirmations,
    "honest_providers": check_honest_providers,
    "cheaters": check_cheaters,
    "answers": check_answers,
    "challenges": check_challenges,
    "slashes": check_slashes,
    "finality": check_finality,
    "agreement": lambda outcome: check_agreement(outcome.record, outcome.chain),
    "certificates": lambda outcome: check_certificates(outcome.record, outcome.chain),
    "batching": lambda outcome: check_batching(outcome.record, outcome.chain),
    "deadlines": lambda outcome: check_deadlines(outcome.record, outcome.chain),
    "certificate_lag": check_certificate_lag,
    "epochs": check_epochs,
    "grace": check_grace,
    "operations": check_operations,
    "accounts": check_accounts,
    "replaced_keys": check_replaced_keys,
    "retrievals": check_retrievals,
    "disks": check_disks,
    "progress": lambda outcome: iter(outcome.record.failures),
}
