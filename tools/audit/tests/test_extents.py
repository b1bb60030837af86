"""Extent challenges between the example client and real processes, in both roles."""

import json
import time
from contextlib import closing

import pytest
from blake3 import blake3
from nacl.signing import SigningKey

from ..billing_record import Registry
from ..client.api import TRANSPORT_ERRORS
from ..client.chain import compute_response_token
from ..client.compact import CONTEXT, EXTENT_SIZE, CompactTree
from ..client.extents import unmask_extent, verify_extent
from ..client.formats import (
    ChallengedExtent,
    Evidence,
    PublishedExtent,
    ResponseId,
    SlotContent,
)
from ..client.operations import ProviderRecord, SlotRecord
from ..command_market import TIMEOUT_SECONDS, CommandMarket
from .conftest import BINARY

PARAMETERS = {"period_rounds": 60, "response_window_rounds": 100}
# A daemon has slot 0, with a tuple commitment. The example client has slot 1.
DAEMON_FILE_SIZE = 17 * EXTENT_SIZE + 5
CLIENT_FILE = bytes(range(251)) * 300
CLIENT_TREE = CompactTree(CLIENT_FILE)


def retry_query(market, query, predicate=lambda _: True):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            if predicate(result := market.query_validator(query)):
                return result
        except TRANSPORT_ERRORS as error:
            result = error
        assert time.monotonic() < deadline, result
        time.sleep(0.2)


def submit_item(market, submission):
    results, *_ = retry_query(
        market,
        lambda client: client.submit_batch([submission]),
        lambda answer: not answer[0][0].is_retryable(),
    )
    return results[0]


def read_key(market, name):
    key_file = json.loads((market.directory / f"{name}.key").read_text())
    return SigningKey(bytes.fromhex(key_file["secret_seed"]))


def file_challenge(market, slot, extent_index):
    expiry_round = market.wait_for_period(0).round + 40
    key, nonce = read_key(market, "customer"), 100 * slot + extent_index
    return submit_item(
        market,
        market.network.chain.sign_extent_challenge(
            key, 0, slot, extent_index, nonce, expiry_round
        ),
    )


def get_verdict(market, challenge):
    return retry_query(market, lambda client: client.get_verdict(ResponseId(challenge)))


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    with closing(CommandMarket(BINARY, tmp_path_factory.mktemp("extents"))) as market:
        keys = [market.create_key(f"provider-{provider}") for provider in range(2)]
        commitment = market.store_file(0, "file", DAEMON_FILE_SIZE)
        slots = [
            SlotRecord(0, SlotContent(commitment, DAEMON_FILE_SIZE)),
            SlotRecord(1, CLIENT_TREE.content),
        ]
        providers = [ProviderRecord(key, 100_000) for key in keys]
        market.found_network(Registry(providers, [], slots), PARAMETERS)
        market.start_daemon(0)
        market.wait_for_period(0)
        public_key = market.create_key("customer")
        for operation in (
            f"register-customer --public-key={public_key} --challenge-quota=0",
            "set-customer --slot=0 --customer=0",
            "set-customer --slot=1 --customer=0",
            "set-quota --customer=0 --challenge-quota=0 --extent-quota=10",
        ):
            market.run_command("market", *operation.split())
        market.wait_for_period(market.wait_for_period(0).period + 2)
        yield market


def test_client_retrieves_the_daemons_extents(market):
    file = (market.directory / "provider-0/file").read_bytes()
    mask_key = blake3(file, derive_key_context=CONTEXT + "mask").digest()
    assert file_challenge(market, 0, 18).reason == "invalid_extent"
    for index in 5, 17:
        path = f"challenges/{file_challenge(market, 0, index).challenge}/extent"
        extent = retry_query(
            market, lambda client, path=path: client.get_json(path, PublishedExtent)
        )
        content = market.registry.slots[0].content
        masked = verify_extent(content, index, bytes.fromhex(extent.proof))
        expected = file[index * EXTENT_SIZE :][:EXTENT_SIZE]
        assert unmask_extent(mask_key, index, masked) == expected


def test_only_the_named_extent_answers_and_the_verdict_names_it(market):
    chain, key = market.network.chain, read_key(market, "provider-1")
    challenges = [file_challenge(market, 1, index).challenge for index in (0, 1)]
    _, [status] = retry_query(
        market,
        lambda client: client.get_certified_statuses([1]),
        lambda answer: len(answer[1][0].open_challenges) == 2,
    )
    assert [terms.extent_index for terms in status.open_challenges] == [0, 1]
    commitment = bytes.fromhex(CLIENT_TREE.content.commitment)
    token = compute_response_token(status.open_challenges[1], commitment)
    samples = CLIENT_TREE.open_samples(token, chain.parameters.response_sample_count)
    extent = Evidence("extent", CLIENT_TREE.open_extent(0))
    reasons = [
        submit_item(market, chain.sign_response(key, 1, challenge, evidence)).reason
        for challenge, evidence in [
            (challenges[0], extent),
            (challenges[1], extent),
            (challenges[1], Evidence("compact", samples)),
        ]
    ]
    assert reasons == [None, "invalid_evidence", "invalid_evidence"]
    for index, expected in enumerate(["answered", "missing"]):
        info = get_verdict(market, challenges[index])
        assert info.verdict == expected
        extents = info.proof.details.chunk.list_extents()
        assert ChallengedExtent(challenges[index], 1, index) in extents
