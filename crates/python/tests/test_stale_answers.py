"""Every query beside a validator that is cut off or on an abandoned history, and a liar that repeats its answers."""

import json
import shutil
import socket
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from conftest import BINARY, run_devnet

import proofledger

STALE = 3
QUERIES = {
    "get_latest_checkpoint": lambda client: client.get_latest_checkpoint()["slash_count"] > 0,
    "get_provider": lambda client: client.get_provider(0)["collateral"],
    "get_customer": lambda client: client.get_customer(0)["challenge_quota"] == 77,
    "get_slot": lambda client: client.get_slot(0)["provider"],
    "get_slots": lambda client: [slot["provider"] for slot in client.get_slots([0, 1])],
    "get_challenge": lambda client: client.get_challenge(0)["slot"],
    "get_market_status": lambda client: client.get_market_status(),
    "list_slashes": lambda client: client.list_slashes(),
    "list_events": lambda client: client.list_events(),
    "get_proof_verdict": lambda client: client.get_proof_verdict(0, 0),
    "get_challenge_verdict": lambda client: client.get_challenge_verdict(0),
}


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


class Relay:
    """Forwards connections to the API at `url`, and counts them."""

    def __init__(self, url):
        self.port, self.connection_count = int(url.rsplit(":", 1)[1]), 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with suppress(OSError):
            while True:
                client, server = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.port))
                self.connection_count += 1
                for pair in (client, server), (server, client):
                    threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    @staticmethod
    def copy_bytes(source, target):
        with suppress(OSError), source:
            while data := source.recv(1 << 16):
                target.sendall(data)


class Network:
    def __init__(self, directory, cleanup):
        self.directory, self.cleanup, self.nodes = directory, cleanup, {}
        self.genesis = json.loads((directory / "genesis.json").read_text())
        self.urls = [entry["api_url"] for entry in self.genesis["validators"]]
        cleanup.callback(lambda: self.stop_nodes(list(self.nodes)))

    def run_command(self, arguments, check=True):
        return subprocess.run(
            [BINARY, *arguments.split()], cwd=self.directory, capture_output=True, text=True, check=check
        )

    def fetch_status(self, index):
        with suppress(OSError), urllib.request.urlopen(f"{self.urls[index]}/v1/status") as response:
            return json.load(response)

    def wait_for_phase(self, index, phase):
        wait_until(lambda: (status := self.fetch_status(index)) and status["consensus"]["phase"] == phase)

    def start_nodes(self, indexes):
        for index in indexes:
            arguments = [BINARY, "node", "--control-stdin", "--config", f"validator-{index}/node.toml"]
            self.nodes[index] = subprocess.Popen(arguments, cwd=self.directory, stdin=subprocess.PIPE, text=True)
            self.send_control(index, is_cut=len(indexes) == STALE)
        for index in indexes:
            self.wait_for_phase(index, "ready")

    def stop_nodes(self, indexes):
        for index in indexes:
            with self.nodes.pop(index) as node:
                node.kill()

    def send_control(self, index, is_cut):
        links = [{"is_cut": is_cut and (index == STALE) != (peer == STALE)} for peer in range(4)]
        print(json.dumps({"links": links}), file=self.nodes[index].stdin, flush=True)

    def cut_off_validator(self):
        for index in self.nodes:
            self.send_control(index, is_cut=True)
        self.wait_for_phase(STALE, "isolated")

    def change_market(self):
        """Returns once period 0 has evicted every slot, and nothing else changes."""
        self.run_command("market set-quota --customer 0 --challenge-quota 77")
        self.run_command("challenge --customer 0 --key customer-0.key --slot 0")
        wait_until(lambda: self.fetch_status(0)["ledger"]["owed_count"] == 0)
        period = self.fetch_status(0)["ledger"]["period"]
        wait_until(lambda: self.fetch_status(0)["ledger"]["period"] > period + 1)

    def recover_majority(self):
        self.stop_nodes(range(STALE))
        command = "recover --abandon-checkpoint 1000000 --config"
        for index in range(STALE):
            shutil.rmtree(self.directory / f"validator-{index}/data")
            (self.directory / f"backup-{index}").rename(self.directory / f"validator-{index}/data")
            command += f" validator-{index}/node.toml"
        checkpoint = self.run_command(command, check=False).stderr.split()[-1]
        self.run_command(f"{command} --checkpoint {checkpoint}")
        self.start_nodes(range(STALE))

    def run_queries(self, stale_indexes):
        """The URLs of `stale_indexes` lead to the stale validator. Each query must reach it under all of them."""

        def run_query(name):
            relays = {index: Relay(self.urls[STALE]) for index in stale_indexes}
            genesis = json.loads(json.dumps(self.genesis))
            for index, relay in relays.items():
                self.cleanup.callback(relay.listener.close)
                genesis["validators"][index]["api_url"] = relay.url
            (path := self.directory / f"{name}.json").write_text(json.dumps(genesis))
            # `get_market_status` asks only a quorum, in a random order.
            answers = []
            while not answers or not all(relay.connection_count for relay in relays.values()):
                assert len(answers) < 100, name
                try:
                    answers.append(QUERIES[name](proofledger.Client(path)))
                except (proofledger.NotFoundError, proofledger.UnavailableError) as error:
                    answers.append(type(error))
            assert answers == answers[:1] * len(answers), name
            return answers[0]

        with ThreadPoolExecutor(len(QUERIES)) as pool:
            return dict(zip(QUERIES, pool.map(run_query, QUERIES), strict=True))


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_queries_beside_a_stale_validator_and_a_liar_are_right(tmp_path, is_abandoned):
    with run_devnet(tmp_path, "--set eviction_miss_count=1 --set heartbeat_sample_size=0") as directory:
        pass
    for index in range(STALE):
        shutil.copytree(directory / f"validator-{index}/data", directory / f"backup-{index}")
    with ExitStack() as cleanup:
        network = Network(directory, cleanup)
        network.start_nodes(range(4))
        if is_abandoned:
            network.change_market()
            network.cut_off_validator()
            network.recover_majority()
        else:
            network.cut_off_validator()
            network.change_market()
        beside_stale, beside_liar = network.run_queries([STALE]), network.run_queries([0, STALE])
        network.stop_nodes([STALE])
        expected = network.run_queries([])
    assert expected["get_customer"] != is_abandoned and proofledger.UnavailableError not in expected.values()
    # The ledger drops a challenge soon after its deadline.
    for name, answer in expected.items():
        allowed = [answer, 0] if name == "get_challenge" and not is_abandoned else [answer]
        assert beside_stale[name] in allowed, name
        assert beside_liar[name] in [*allowed, proofledger.UnavailableError], name
