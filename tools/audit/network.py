"""Founds a scenario's network with the commands of docs/guides/market.md."""

import json
import subprocess
from collections.abc import Iterable, Mapping
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import astuple

from .scenario import Market, Scenario


def run_command(*arguments: str | Path) -> None:
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if result.returncode:
        raise RuntimeError(
            f"{arguments[:2]} exited with {result.returncode}: {result.stderr}"
        )


def write_tables(scenario: Scenario, directory: Path) -> list[str]:
    """Writes the market's CSV files and returns their `proofledger genesis` options."""

    def write_table(name: str, header: str, rows: Iterable[str]) -> str:
        with (directory / f"{name}.csv").open("w") as file:
            file.write(header + "\n")
            file.writelines(f"{index},{row}\n" for index, row in enumerate(rows))
        return f"--{name}={file.name}"

    def get_public_key(role: str, index: int) -> str:
        return scenario.derive_key(role, index).verify_key.encode().hex()

    market = Market(scenario)
    providers = (
        f"{get_public_key('provider', index)},{market.collaterals[index]}"
        for index in range(scenario.provider_count)
    )
    customers = (
        f"{get_public_key('customer', index)},{2**32 - 1}"
        for index in range(scenario.shard_count)
    )
    slots = (
        ",".join(map(str, (owner, *astuple(scenario.derive_content(slot)))))
        for slot, owner in enumerate(market.owners.tolist())
    )
    return [
        f"--market-public-key={get_public_key('market', 0)}",
        write_table("providers", "provider,public_key,collateral", providers),
        write_table("customers", "customer,public_key,challenge_quota", customers),
        write_table("slots", "slot,provider,commitment,size_bytes", slots),
    ]


def write_validator_files(
    stakes: dict[int, int],
    node_settings: Mapping[str, object],
    binary: Path,
    directory: Path,
    hosts: list[str],
    base_port: int,
    listen_ip: str,
) -> list[Path]:
    """Writes `N.key` and `N.toml` for each validator N, and returns the public files."""
    directory.mkdir(parents=True, exist_ok=True)
    public_files = []
    for index, stake in stakes.items():
        host, port = hosts[index % len(hosts)], base_port + 2 * index
        key_file = directory / f"{index}.key"
        public_files.append(key_file.with_suffix(".public.json"))
        if not key_file.exists():
            run_command(
                binary,
                "keygen",
                key_file,
                f"--validator=validator-{index}",
                f"--stake={stake}",
                f"--peer-address={host}:{port}",
                f"--api-url=http://{host}:{port + 1}",
            )
        settings = {
            "key_file": key_file.name,
            "data_directory": f"{index}.data",
            "peer_listen_address": f"{listen_ip}:{port}",
            "api_listen_address": f"{listen_ip}:{port + 1}",
            **node_settings,
        }
        lines = (f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
        key_file.with_suffix(".toml").write_text("".join(lines))
    return public_files


def found_network(
    scenario: Scenario,
    binary: Path,
    directory: Path,
    hosts: list[str],
    base_port: int,
    listen_ip: str,
) -> None:
    """Writes genesis, the registry, and `N.key` and `N.toml` for each validator N.

    Existing keys are kept, so machines that share the keys derive the same genesis.
    """
    stakes = dict(enumerate(scenario.stakes))
    public_files = write_validator_files(
        stakes, scenario.node, binary, directory, hosts, base_port, listen_ip
    )
    with TemporaryDirectory() as table_directory:
        run_command(
            binary,
            "genesis",
            "--name=audit",
            f"--proof-scheme={scenario.proof_scheme}",
            f"--output-directory={directory}",
            *write_tables(scenario, Path(table_directory)),
            *(f"--set={name}={value}" for name, value in scenario.genesis.items()),
            "--validators",
            *public_files,
        )
