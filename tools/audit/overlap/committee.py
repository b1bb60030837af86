"""Changes the committee as the guide says, while the faults continue."""

from ..local_network import BASE_PORT, get_loopback_host
from ..network import write_validator_files
from .market import NODE_SETTINGS, Market
from .plan import BYZANTINE_VALIDATOR, HONEST_STAKES, Plan
from .validators import Validators
from .view import View, format_address, wait_until


class Committee:
    def __init__(
        self, view: View, plan: Plan, validators: Validators, market: Market
    ) -> None:
        self._view = view
        self._validators = validators
        self._market = market
        self._random = plan.create_random("committee")

    def list_honest_members(self) -> list[int]:
        return sorted(self._market.stakes.keys() - {BYZANTINE_VALIDATOR})

    async def _propose_committee(self, stakes: dict[int, int], *options: str) -> None:
        market, name = (
            self._market,
            f"proposal-{len(self._view.record.commands)}.json",
        )
        self._view.record.committees.append(stakes)
        async with market.lock:
            await market.apply_operation(
                "propose-committee", *options, f"--unsigned={name}"
            )
            for signer in (
                *self._random.sample(self.list_honest_members(), 4),
                market.key_name,
            ):
                await market.run_command(
                    "operation", "sign", name, f"--key={signer}.key"
                )
            await market.run_command("operation", "submit", name, "--json")

    async def wait_for_committee(self, stakes: dict[int, int]) -> None:
        view, market = self._view, self._market

        def is_certifying() -> bool:
            identity = view.get_checkpoint().get_extension().identity
            entries = view.chain.get_committee(identity).entries
            return {index: entry.stake for index, entry in entries.items()} == stakes

        await view.wait_for_next_period()
        await wait_until(is_certifying, f"a certificate of the committee {stakes}")
        for index in market.stakes.keys() - stakes.keys():
            view.validators.remove(index)
            self._validators.retire_validator(index)
        market.stakes = stakes
        await market.run_command("update-genesis", is_query=True)

    async def replace_validator(self) -> None:
        view, market, host = self._view, self._market, get_loopback_host()
        index, stake = len(self._validators.indexes), self._random.choice(HONEST_STAKES)
        # The daemons' genesis file must keep some validators.
        removed = self._random.choice(self.list_honest_members()[2:])
        [public_file] = write_validator_files(
            {index: stake},
            NODE_SETTINGS | {"address_file": f"{index}.address.json"},
            market.binary,
            market.directory,
            [host],
            BASE_PORT,
            host,
        )
        await market.run_command(
            "validator",
            "set-address",
            f"--config={index}.toml",
            f"--peer-address={format_address(index, is_api=False)}",
            f"--api-url=http://{format_address(index, is_api=True)}",
        )
        await market.run_command("init", f"--config={index}.toml")
        self._validators.indexes.append(index)
        view.validators.append(index)
        stakes = {
            key: value for key, value in market.stakes.items() if key != removed
        } | {index: stake}
        await self._propose_committee(
            stakes, f"--add={public_file}", f"--remove={removed}"
        )
        await self.wait_for_committee(stakes)

    async def propose_stake(self) -> dict[int, int]:
        """Returns the proposed committee."""
        stakes = self._market.stakes
        index = self._random.choice(self.list_honest_members())
        stake = self._random.choice(sorted(set(HONEST_STAKES) - {stakes[index]}))
        proposed = stakes | {index: stake}
        await self._propose_committee(proposed, f"--set-stake={index}={stake}")
        return proposed
