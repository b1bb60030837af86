"""An index of a record and its first history; `check_agreement` covers the others."""

from bisect import bisect_right
from collections import defaultdict

from .client.chain import Chain
from .client.formats import Checkpoint, Obligation, ProofId, ResponseId
from .record import Record
from .scenario import Market


class Verdicts:
    def __init__(self, record: Record, chain: Chain) -> None:
        self.record = record
        self.parameters = chain.parameters
        self.history = record.histories[0]
        self.checkpoints = [info.checkpoint for info in self.history.checkpoints]
        self.final = self.checkpoints[record.final_index - 1]
        self.misses = self.history.get_misses()
        self.honest = set(record.scenario.list_honest_validators())
        self.market = Market(record.scenario)
        self.providers = set(record.scenario.list_providers(record.shard))
        self.genesis_owners = self.market.get_shard_owners(record.shard)
        self.slots = set(self.genesis_owners).union(*record.owners.values())
        self.closing_checkpoints = {
            checkpoint.closed_period.period: checkpoint
            for checkpoint in self.checkpoints
            if checkpoint.closed_period
        }
        self.void_periods = {
            closed.period
            for checkpoint in self.checkpoints
            if (closed := checkpoint.closed_period) and closed.is_void
        }
        # The slot of each of the shard's challenges whose identifier is known.
        self.challenged_slots = {
            miss.challenge: miss.slot
            for miss in self.history.missed_challenges
            if miss.slot in self.slots
        } | {
            identifier: filing.slot
            for filing in record.filings
            for identifier in filing.identifiers
        }
        self.first_challenges = self._map_first_challenges()
        # Each challenge has the attempt of its opening.
        self.attempts = dict(record.iterate_attempts())
        for challenge, first in self.first_challenges.items():
            self.attempts[ResponseId(challenge)] = record.responses[first]
        self.missed_attempts = {
            obligation: self.attempts[obligation]
            for obligation in self.misses & self.attempts.keys()
        }

    def _map_first_challenges(self) -> dict[int, int]:
        """Maps each challenge that reached its provider to the first of its opening."""
        responses, by_slot = self.record.responses, defaultdict(list)
        for first in sorted(responses):
            by_slot[responses[first].slot].append(first)
        first_challenges = {}
        for challenge, slot in self.challenged_slots.items():
            if index := bisect_right(by_slot[slot], challenge):
                first = by_slot[slot][index - 1]
                opening = responses[first].opening
                if challenge <= (opening.last_challenge if opening else first):
                    first_challenges[challenge] = first
        return first_challenges

    def get_owner(self, slot: int, period: int) -> int | None:
        return self.record.owners.get(period, {}).get(slot)

    def find_filing_checkpoint(self, challenge: int) -> Checkpoint | None:
        """Returns the first checkpoint that counts `challenge`."""
        index = bisect_right(
            self.checkpoints, challenge, key=lambda entry: entry.challenge_count
        )
        return self.checkpoints[index] if index < len(self.checkpoints) else None

    def find_deciding_checkpoint(self, closed_challenge: int) -> Checkpoint:
        index = bisect_right(
            self.checkpoints,
            closed_challenge,
            key=lambda entry: entry.closed_challenge_end,
        )
        return self.checkpoints[index]

    def is_counted(self, obligation: Obligation) -> bool:
        if obligation in self.misses:
            return False
        if isinstance(obligation, ProofId):
            return obligation.period not in self.void_periods
        return obligation.challenge < self.checkpoints[-1].closed_challenge_end
