"""The market of one run, and who cheats in it. All of it is derived from the seed."""

from enum import Enum, auto
from functools import cache
from random import Random

from blake3 import blake3

from ..client.compact import EXTENT_SIZE, CompactTree
from ..record import EvidenceKind

# The Byzantine validator and one that has lost its disk hold less than 1/3 of stake.
# Four honest ones are a quorum, and three with the Byzantine one are not.
HONEST_STAKES = range(178, 183)
STAKES = [180] * 5 + [100]
BYZANTINE_VALIDATOR = 5
BEHAVIORS = ["censor", "equivocate", "withhold", "bad_votes"]
PARAMETERS = {
    "period_rounds": 160,
    "response_window_rounds": 100,
    "snapshot_interval_checkpoints": 5,
}
VERSION_5_PARAMETERS = {"exit_notice_periods": 1, "unbonding_periods": 2}
COLLATERAL = 10**6

# The first serves downloads, the second delivers only challenged extents, and the third spreads its proofs.
DAEMON_PROVIDERS = range(3)
GATEWAYS = [range(3, 7), range(7, 11), range(11, 15)]
PROVIDER_COUNT = 15
# It owns few slots, withdraws all that it may, and then lacks collateral for its misses.
LEAVING_PROVIDER = 14
SAMPLING_CUSTOMER, RETRIEVING_CUSTOMER, FLOODING_CUSTOMER = CUSTOMERS = range(3)

DAEMON_SLOTS = range(36)
# Only a replaced key challenges this slot.
TRAP_SLOT = 36
GENESIS_SLOT_COUNT = 1200
# These are assigned after the start, to the first two daemons.
TUPLE_SLOTS = range(GENESIS_SLOT_COUNT, GENESIS_SLOT_COUNT + 2)
# These have several extents, and the retrieving customer.
RETRIEVED_SLOTS = [*range(6), *range(40, 64), *TUPLE_SLOTS]
# The market can release these, and their providers then delete the files.
RELEASABLE_SLOTS = [*range(24, 36), *range(100, 160)]
# Its daemon has no file.
LOST_SLOT = 5
# This many rounds before its deadline, a provider that starts a proof is safe.
TIMELY_ROUNDS = 70


class Role(Enum):
    HONEST = auto()
    # Proves from `TIMELY_ROUNDS` before the deadline to just after it.
    LATE = auto()
    # These two cheat in a third of the periods.
    OMITS_PROOFS = auto()
    FORGES_PROOFS = auto()
    OMITS_RESPONSES = auto()
    FORGES_RESPONSES = auto()


class Plan:
    def __init__(self, seed: int) -> None:
        self.seed = seed
        random = self.create_random("market")
        providers = range(len(DAEMON_PROVIDERS), LEAVING_PROVIDER)
        weights = [(1 + index) ** -0.8 for index in range(len(providers))]
        self.owners = random.choices(providers, weights, k=GENESIS_SLOT_COUNT)
        self.roles = random.choices(
            list(Role), [50, 34, 4, 4, 4, 4], k=len(self.owners)
        )
        for slot in DAEMON_SLOTS:
            self.owners[slot], self.roles[slot] = slot % 3, Role.HONEST
        # A miss of a late proof is no violation, so it would hide that of a deleted file.
        for slot in RELEASABLE_SLOTS:
            if self.roles[slot] == Role.LATE:
                self.roles[slot] = Role.HONEST
        self.roles[40:48] = [Role.OMITS_RESPONSES, Role.FORGES_RESPONSES] * 4
        self.owners[-12:] = [LEAVING_PROVIDER] * 12
        self.roles[-12:] = list(Role) * 2
        self.owners += DAEMON_PROVIDERS[: len(TUPLE_SLOTS)]
        self.roles += [Role.HONEST] * len(TUPLE_SLOTS)
        self.behaviors = ["censor", *random.sample(BEHAVIORS[1:], random.randint(0, 2))]
        self.get_tree = cache(lambda slot: CompactTree(self.derive_file(slot)))

    def create_random(self, purpose: str) -> Random:
        return Random(f"{self.seed}/{purpose}")

    def derive_file(self, slot: int) -> bytes:
        if slot in TUPLE_SLOTS:
            sizes = 2**20, 2**20 + EXTENT_SIZE
        elif slot in RETRIEVED_SLOTS:
            sizes = EXTENT_SIZE + 1, 3 * EXTENT_SIZE
        else:
            sizes = 32, 2000
        size_bytes = self.create_random(f"size/{slot}").randint(*sizes)
        return blake3(f"{self.seed}/file/{slot}".encode()).digest(size_bytes)

    def choose_proof(self, slot: int, period: int) -> EvidenceKind:
        role = self.roles[slot] if (slot + period) % 3 == 0 else Role.HONEST
        if slot == LOST_SLOT or role == Role.OMITS_PROOFS:
            return "none"
        return "invalid" if role == Role.FORGES_PROOFS else "valid"

    def choose_response(self, slot: int) -> EvidenceKind:
        if slot == LOST_SLOT or self.roles[slot] == Role.OMITS_RESPONSES:
            return "none"
        return "invalid" if self.roles[slot] == Role.FORGES_RESPONSES else "valid"
