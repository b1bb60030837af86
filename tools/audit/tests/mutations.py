"""Changes that doctor a record, each registered with the check that must then fail."""

import pytest
from msgspec.structs import replace

from ..client.formats import ProofId, ResponseId
from ..client.operations import AddCollateral, MoveSlot, ReleaseSlot
from ..client.receipts import CoverageTerms
from ..record import Attempt, SentOperation

MUTATIONS = []


def register_mutation(promise, scenario_name="local"):
    def append_mutation(mutation):
        MUTATIONS.append(
            pytest.param(promise, scenario_name, mutation, id=mutation.__name__)
        )

    return append_mutation


def find_confirmed(record, kind):
    return next(
        (obligation, attempt)
        for obligation, attempt in record.iterate_attempts()
        if isinstance(obligation, kind)
        and attempt.is_confirmed
        and 0 in attempt.receipt_signers
    )


def list_confirmed_proof_as_missing(record):
    proof, _ = find_confirmed(record, ProofId)
    record.histories[0].missing_slots[proof.period].append(proof.slot)
    record.histories[0].missing_slots[proof.period].sort()


for name in "receipts", "confirmations", "honest_providers", "agreement", "batching":
    register_mutation(name)(list_confirmed_proof_as_missing)


@register_mutation("receipts")
def list_receipted_response_as_missed(record):
    response, _ = find_confirmed(record, ResponseId)
    misses = record.histories[0].missed_challenges
    misses.append(replace(misses[0], challenge=response.challenge))


@register_mutation("honest_providers")
def hide_missed_challenges(record):
    for miss in record.histories[0].missed_challenges:
        record.responses.pop(miss.challenge, None)


@register_mutation("cheaters")
def swap_cheater_for_honest_slot(record):
    """Keeps the number of misses, so only a comparison of sets detects it."""
    slots = record.histories[0].missing_slots[0]
    cheater = next(
        slot
        for slot, attempt in record.proofs[0].items()
        if attempt.evidence != "valid"
    )
    slots[slots.index(cheater)] = find_confirmed(record, ProofId)[0].slot


@register_mutation("cheaters")
def drop_missed_challenges(record):
    record.histories[0].missed_challenges.clear()


@register_mutation("answers")
def reject_counted_proof(record):
    find_confirmed(record, ProofId)[1].rejections = ("too_late",)


@register_mutation("answers")
def receipt_invalid_evidence(record):
    find_confirmed(record, ProofId)[1].evidence = "invalid"


@register_mutation("challenges")
def file_challenge_twice(record):
    record.filings[0].identifiers += (10**9,)


@register_mutation("challenges")
def invent_challenge(record):
    record.responses[10**9] = Attempt(record.scenario.slot_count, "valid", 0)


@register_mutation("single_slash")
def repeat_slash(record):
    slashes = record.histories[0].slashes
    slashes.append(replace(slashes[0], sequence=len(slashes)))


@register_mutation("slashes")
def slash_without_miss(record):
    slashes = record.histories[0].slashes
    slashes.append(
        replace(slashes[0], sequence=len(slashes), slot=record.scenario.slot_count)
    )


@register_mutation("slashes")
def drop_slashes(record):
    del record.histories[0].slashes[1:]


@register_mutation("batching")
def change_slash_amount(record):
    slashes = record.histories[0].slashes
    slashes[0] = replace(slashes[0], amount=1)


@register_mutation("collateral")
def change_balance(record):
    record.histories[0].balances[0].collateral += 1


def list_certified(record):
    return [info for info in record.histories[0].checkpoints if info.certificate]


@register_mutation("certificates")
def reuse_signature(record):
    first, *_, last = list_certified(record)
    first.certificate = replace(first.certificate, signature=last.certificate.signature)


@register_mutation("certificates")
def rewrite_checkpoint(record):
    record.histories[0].checkpoints[3].checkpoint.commit_time_ms += 1


@register_mutation("finality")
def certify_second_digest(record):
    record.certified_digests.add((5, "00" * 32))


@register_mutation("deadlines")
def close_before_deadline(record):
    for info in record.histories[0].checkpoints:
        if info.checkpoint.closed_period:
            info.checkpoint.commit_round = info.checkpoint.round - 1


@register_mutation("certificate_lag")
def delay_certificate(record):
    record.rounds_without_quorum.clear()
    record.sampled_checkpoints.clear()
    for history in record.histories:
        for info in history.checkpoints:
            if info.timing:
                info.timing.certified_round = info.timing.closed_round + 11


@register_mutation("recovery")
def report_honest_equivocation(record):
    record.equivocators.add(0)


@register_mutation("recovery")
def answer_before_catch_up(record):
    for restart in record.restarts:
        restart.ready_index = restart.certified_index - 1


@register_mutation("recovery")
def drop_histories(record):
    record.histories.clear()


def list_checkpoints(record):
    return [info.checkpoint for info in record.histories[0].checkpoints]


def find_closing(record, period):
    return next(entry for entry in list_checkpoints(record) if entry.period > period)


def find_shared_opening(record):
    return next(
        attempt
        for attempt in record.responses.values()
        if attempt.opening.challenge_count > 1 and 0 in attempt.receipt_signers
    )


def find_sample(record, verdict):
    samples = (
        sample for history in record.histories for sample in history.verdict_samples
    )
    return next(sample for sample in samples if sample.verdict == verdict)


def find_effective_acceptance(record):
    return next(
        entry
        for entry in record.acceptances
        if (entry.result, entry.offer.origin) == ("applied", "market")
        and record.owners[entry.period + 1].get(entry.offer.slot)
        == entry.offer.provider
    )


def find_unchanged_slot(record):
    """Returns a slot that one provider owes in every period, and that provider."""
    return min(
        set.intersection(*(set(owners.items()) for owners in record.owners.values()))
    )


def find_uncovered_offer(record, period):
    operated_slots = {
        getattr(sent.operation, "slot", None) for sent in record.operations
    }
    return next(
        offer
        for offer in record.offers[period].values()
        if offer.origin == "insufficient_collateral"
        and offer.slot in record.owners[period - 1].keys() - operated_slots
    )


@register_mutation("cheaters")
def make_period_void(record):
    find_closing(record, 1).closed_period.is_void = True


@register_mutation("deadlines")
def ignore_postponement(record):
    for checkpoint in list_checkpoints(record):
        checkpoint.extension.postponed_rounds += 5 * (checkpoint.period > 0)


@register_mutation("postponement")
def withdraw_postponement(record):
    find_closing(record, 0).extension.postponed_rounds += 1000


@register_mutation("postponement", "local-epochs")
def postpone_without_cause(record):
    # Only a slash of the previous period dates an announcement, and so bounds the deadline. The
    # challenges of the long period with the restart can leave no missing proof to slash.
    slashed_indexes = {slash.checkpoint for slash in record.histories[0].slashes}
    opening = next(
        checkpoint
        for checkpoint in (find_closing(record, period) for period in (3, 4, 5))
        if checkpoint.index in slashed_indexes
    )
    timing = find_closing(record, opening.period).extension.timing
    timing.saturated_rounds = opening.extension.timing.saturated_rounds
    timing.closed_period_deadline += 96 + 120 + 60


def insert_pause(record, paused_rounds, added_rounds):
    """Gives period 2 `paused_rounds`, and a deadline `added_rounds` after its regular one."""
    opening, closing = find_closing(record, 1), find_closing(record, 2)
    timing = closing.extension.timing
    timing.saturated_rounds = opening.get_timing().saturated_rounds + paused_rounds
    timing.closed_period_deadline = opening.round + 200 + added_rounds


@register_mutation("postponement")
def postpone_beyond_hold_and_drain(record):
    insert_pause(record, 0, 96 + 200 + 60)


@register_mutation("postponement")
def postpone_beyond_paused_rounds(record):
    insert_pause(record, 500, 2 * 500 + 96 + 200 + 60)


@register_mutation("postponement")
def postpone_beyond_max_pause_rounds(record):
    insert_pause(record, 10_000, 32 * 100 + 60)


@register_mutation("postponement", "local-epochs")
def announce_late_without_postponement(record):
    opening = find_closing(record, 4)
    for checkpoint in list_checkpoints(record)[opening.index :][:10]:
        checkpoint.slash_count = opening.slash_count


@register_mutation("deadlines")
def close_before_quorum_has_cleared(record):
    timing = find_closing(record, 1).extension.timing
    timing.closed_round = timing.closed_period_deadline - 1


@register_mutation("deadlines")
def move_deadline_earlier(record):
    closing = find_closing(record, 1)
    timing = closing.extension.timing
    previous = list_checkpoints(record)[closing.index - 2]
    previous.extension.postponed_rounds += timing.closed_period_deadline


@register_mutation("deadlines")
def misreport_opened_round(record):
    find_closing(record, 1).extension.timing.period_opened_round -= 1


@register_mutation("close_delay")
def close_long_after_deadline(record):
    record.rounds_without_quorum.clear()
    find_closing(record, 1).extension.timing.closed_period_deadline -= 50


@register_mutation("close_delay", "local-epochs")
def close_late_without_fault(record):
    record.rounds_with_fault.clear()
    find_closing(record, 4).round += 1


@register_mutation("seeds")
def repeat_period_seed(record):
    seed = find_closing(record, 0).period_seed
    for checkpoint in list_checkpoints(record):
        if checkpoint.period == 2:
            checkpoint.period_seed = seed


@register_mutation("seeds")
def publish_period_seed_for_opening(record):
    next(iter(record.responses.values())).seed = find_closing(record, 0).period_seed


@register_mutation("seeds")
def change_seed_within_period(record):
    list_checkpoints(record)[1].period_seed = "11" * 32


def find_promised(record, kind):
    return next(
        (obligation, attempt)
        for obligation, attempt in record.iterate_attempts()
        if isinstance(obligation, kind)
        and attempt.fragments
        and attempt.fragments[0].author == 0
    )


@register_mutation("certified_receipts")
def miss_covered_proof(record):
    """No honest validator's plain receipt is needed for the violation."""
    proof, attempt = find_promised(record, ProofId)
    attempt.receipt_signers = ()
    record.histories[0].missing_slots[proof.period].append(proof.slot)


@register_mutation("certified_receipts")
def miss_covered_response(record):
    response, attempt = find_promised(record, ResponseId)
    header = attempt.fragments[0]
    terms = CoverageTerms(header.get_epoch(), header.round - 1, header.due_round)
    attempt.receipt_signers, attempt.response_terms = (), frozenset([terms])
    misses = record.histories[0].missed_challenges
    misses.append(replace(misses[0], challenge=response.challenge, slot=attempt.slot))


def shift_fragment(attempt, round_change, due_round_change):
    header = attempt.fragments[0]
    attempt.fragments = (
        replace(
            header,
            round=header.round + round_change,
            due_round=header.due_round + due_round_change,
        ),
    )


@register_mutation("promises")
def promise_after_deadline(record):
    shift_fragment(find_promised(record, ProofId)[1], 1000, 1000)


@register_mutation("promises")
def promise_too_close_to_due_round(record):
    shift_fragment(find_promised(record, ResponseId)[1], 30, 0)


@register_mutation("promises", "local-epochs")
def promise_beyond_epoch(record):
    attempt = find_promised(record, ResponseId)[1]
    header = attempt.fragments[0]
    attempt.fragments = (replace(header, identity=replace(header.identity, epoch=0)),)
    shift_fragment(attempt, 1000, 1000)


@register_mutation("answers")
def promise_invalid_evidence(record):
    attempt = find_promised(record, ProofId)[1]
    attempt.evidence, attempt.receipt_signers = "invalid", ()


@register_mutation("challenges")
def limit_challenge_without_saturation(record):
    record.filings[0].is_limited = True
    list_checkpoints(record)[
        record.final_index - 1
    ].extension.timing.saturated_rounds = 0


@register_mutation("response_deadlines")
def close_challenge_before_announced_deadline(record):
    find_shared_opening(record).response_terms |= {CoverageTerms(0, 0, 10**6)}


@register_mutation("verdicts")
def change_missing_providers(record):
    for history in record.histories:
        for sample in history.verdict_samples:
            sample.missing_provider = 10**9


@register_mutation("epochs")
def omit_checkpoint_timing(record):
    list_checkpoints(record)[1].extension.timing = None


@register_mutation("epochs")
def change_generation(record):
    extension = list_checkpoints(record)[1].extension
    extension.identity = replace(extension.identity, generation=1)


@register_mutation("epochs", "local-epochs")
def keep_incarnation_at_restart(record):
    record.histories[0].handovers[1].next_epoch.incarnation = None


def find_manifest(record):
    return next(entry for entry in list_checkpoints(record) if entry.extension.restart)


@register_mutation("epochs", "local-epochs")
def restart_without_operators(record):
    record.scenario.faults.clear()


@register_mutation("deadlines", "local-epochs")
def miss_challenge_at_restart(record):
    find_manifest(record).missed_challenge_count = 1


@register_mutation("postponement", "local-epochs")
def shorten_window_after_restart(record):
    manifest = find_manifest(record)
    timing = find_closing(record, manifest.period).extension.timing
    timing.closed_period_deadline = manifest.commit_round + 60


@register_mutation("receipts")
def miss_last_challenge_of_receipted_opening(record):
    attempt, misses = find_shared_opening(record), record.histories[0].missed_challenges
    misses.append(
        replace(misses[0], challenge=attempt.opening.last_challenge, slot=attempt.slot)
    )


@register_mutation("cheaters")
def miss_only_first_challenges(record):
    misses = record.histories[0].missed_challenges
    misses[:] = [miss for miss in misses if miss.first_challenge is None]


@register_mutation("challenges")
def drop_challenge_from_opening(record):
    attempt = find_shared_opening(record)
    attempt.opening = replace(
        attempt.opening, last_challenge=attempt.opening.first_challenge
    )


@register_mutation("openings")
def undercount_opening(record):
    attempt = find_shared_opening(record)
    attempt.opening = replace(attempt.opening, challenge_count=1)


@register_mutation("openings")
def reuse_opening_sequence(record):
    first, second, *_ = record.responses.values()
    second.opening = replace(second.opening, sequence=first.opening.sequence)


@register_mutation("openings")
def omit_first_challenges(record):
    misses = record.histories[0].missed_challenges
    misses[:] = [replace(miss, first_challenge=None) for miss in misses]


@register_mutation("openings")
def omit_opening(record):
    next(iter(record.responses.values())).opening = None


@register_mutation("response_load")
def open_one_slot_repeatedly(record):
    for attempt in record.responses.values():
        attempt.slot = 0


@register_mutation("response_deadlines")
def close_challenge_early(record):
    find_shared_opening(record).earliest_deadline_round += 1000


@register_mutation("slash_times")
def backdate_slash(record):
    slashes = record.histories[0].slashes
    slashes[0] = replace(slashes[0], time_ms=list_checkpoints(record)[0].commit_time_ms)


@register_mutation("slash_times")
def omit_slash_time(record):
    slashes = record.histories[0].slashes
    slashes[0] = replace(slashes[0], time_ms=None)


@register_mutation("verdicts")
def certify_unowed_slot_as_proved(record):
    find_sample(record, "not_owed").verdict = "proved"


@register_mutation("verdicts")
def omit_verdict_details(record):
    find_sample(record, "proved").verdict = "not_missing"


@register_mutation("verdicts")
def change_challenged_slots(record):
    for sample in record.histories[0].verdict_samples:
        sample.challenged_slot = 10**9


@register_mutation("verdicts")
def empty_slot_history(record):
    record.histories[0].slot_histories[find_unchanged_slot(record)[0]] = []


@register_mutation("collateral")
def lose_deposit(record):
    # Provider 0 has ample collateral, so it gets no other deposit.
    record.operations.append(SentOperation(AddCollateral(0, 100), 0, 1))


@register_mutation("collateral")
def credit_deposit_early(record):
    for sent in record.operations:
        sent.earliest_period, sent.latest_period = sent.earliest_period + 1, None


@register_mutation("debt")
def invent_debt(record):
    record.histories[0].debts[0] = 100


@register_mutation("debt")
def leave_missing_proof_uncovered(record):
    slashes = record.histories[0].slashes
    slash = next(slash for slash in slashes if slash.challenge is None)
    slashes[slash.sequence] = replace(slash, amount=0)
    debts = record.histories[0].debts
    debts[slash.provider] = debts.get(slash.provider, 0) + slash.amount


@register_mutation("ownership")
def bind_provider_without_acceptance(record):
    record.acceptances.remove(find_effective_acceptance(record))


@register_mutation("ownership")
def lose_acceptance(record):
    acceptance = find_effective_acceptance(record)
    for period, owners in record.owners.items():
        if period > acceptance.period:
            owners.pop(acceptance.offer.slot, None)


@register_mutation("ownership")
def lose_release(record):
    operation = ReleaseSlot(find_unchanged_slot(record)[0])
    record.operations.append(SentOperation(operation, 0, 1))


@register_mutation("ownership")
def release_covered_slot(record):
    del record.owners[3][find_unchanged_slot(record)[0]]


@register_mutation("ownership")
def keep_uncovered_slot(record):
    offer = find_uncovered_offer(record, 3)
    record.owners[3][offer.slot] = offer.provider


@register_mutation("offers")
def release_without_offer(record):
    del record.offers[1][find_uncovered_offer(record, 1).sequence]


@register_mutation("offers")
def keep_offer_after_release(record):
    operation = ReleaseSlot(find_uncovered_offer(record, 1).slot)
    record.operations.append(SentOperation(operation, 0, 0))


@register_mutation("offers")
def invent_offer(record):
    record.offers[1][10**9] = replace(find_uncovered_offer(record, 1), slot=10**9)


@register_mutation("offers", "local-epochs")
def lose_move_at_handover(record):
    slot, provider = find_unchanged_slot(record)
    record.operations.append(SentOperation(MoveSlot(slot, provider + 1), 1, 1))


@register_mutation("acceptances")
def apply_invalid_acceptance(record):
    find_effective_acceptance(record).evidence = "invalid"


@register_mutation("acceptances")
def reject_valid_acceptance(record):
    find_effective_acceptance(record).result = "invalid_evidence"


@register_mutation("epochs", "local-epochs")
def adopt_before_schedule(record):
    record.scenario.adoption_period += 1


@register_mutation("epochs", "local-epochs")
def change_next_epoch(record):
    record.histories[0].handovers[0].next_epoch.validators[0].entry.stake += 1


@register_mutation("epochs", "local-epochs")
def forge_handover_signature(record):
    certified = record.histories[0].handovers[0].certified
    signature = list_certified(record)[0].certificate.signature
    certified.certificate = replace(certified.certificate, signature=signature)


@register_mutation("epochs", "local-epochs")
def drop_handover(record):
    record.histories[-1].handovers.clear()


@register_mutation("epochs", "local-epochs")
def continue_closing_commit(record):
    closing = find_closing(record, 1)
    list_checkpoints(record)[closing.index].commit_index = closing.commit_index


@register_mutation("challenges")
def reject_filed_challenge(record):
    next(filing for filing in record.filings if filing.identifiers).unowned_period = 0


@register_mutation("acceptances")
def reject_counted_acceptance(record):
    for acceptance in record.acceptances:
        if acceptance.result == "applied":
            acceptance.result = "too_late"


@register_mutation("acceptances", "local-epochs")
def reject_acceptance_that_counts_after_a_deposit(record):
    acceptance = next(
        entry
        for entry in record.acceptances
        if entry.refusal_count
        and entry.result == "applied"
        and record.owners.get(entry.period + 1, {}).get(entry.offer.slot)
        == entry.offer.provider
    )
    acceptance.result = "insufficient_collateral"


@register_mutation("acceptances")
def refuse_acceptance_despite_ample_collateral(record):
    for acceptance in record.acceptances:
        acceptance.refusal_count = 3


@register_mutation("operations")
def keep_sequence_of_rejected_operation(record):
    record.rejected_operations[0].is_sequence_used = False
