import json
import os
import re
import signal
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, run_devnet

import proofledger

GUIDE = Path(__file__).parents[3] / "docs/guides/python.md"


@pytest.fixture
def client(network):
    return proofledger.Client("genesis.json")


def run_command(*arguments):
    return subprocess.check_output([BINARY, *arguments], text=True)


def test_commitment_kind_selects_the_commitment_of_the_command(tmp_path):
    path = tmp_path / "file"
    path.write_bytes(os.urandom(1 << 20))
    table = run_command("commitment", str(path), "--commitment-kind", "tuple")
    row = dict(zip(*(line.split(",") for line in table.splitlines()), strict=True))
    for kind, column in (None, "keyed_commitment"), ("tuple", "tuple_commitment"):
        result = proofledger.compute_commitment(path, commitment_kind=kind)
        assert result["content"]["commitment"] == row[column]


def test_guide_prints_its_comments_and_passes_the_type_checker(network, tmp_path):
    blocks = re.findall(r"```python\n(.*?) *```", GUIDE.read_text(), re.DOTALL)
    source = "".join(map(textwrap.dedent, blocks))
    (script := tmp_path / "guide.py").write_text(source)
    subprocess.check_call([sys.executable, "-m", "mypy", "--strict", script], cwd=tmp_path)
    output = subprocess.check_output([sys.executable, script], text=True)
    assert output.splitlines() == re.findall(r"  # (.*)", source)


def test_missing_proof_has_the_evidence_and_the_slash_that_the_commands_show(client, tmp_path):
    evidence = tmp_path / "evidence.json"
    assert client.get_proof_verdict(4, 0, wait=True, evidence_file=evidence) == "missing"
    findings = proofledger.verify_files("genesis.json", [evidence])
    assert findings == json.loads(run_command("verify", "--json", evidence))
    slash = json.loads(run_command("explain", "--slot=4", "--period=0", "--json", f"--output={evidence}"))["slash"]
    assert client.list_slashes(start=slash["sequence"], limit=1) == [slash]


def test_root_certificate_defaults_to_the_environment_variable(network, monkeypatch):
    monkeypatch.setenv("PROOFLEDGER_ROOT_CERTIFICATE", "absent.crt")
    with pytest.raises(OSError, match="absent.crt"):
        proofledger.Client("genesis.json")
    with pytest.raises(OSError, match="argument.crt"):
        proofledger.Client("genesis.json", root_certificate="argument.crt")
    monkeypatch.setenv("PROOFLEDGER_ROOT_CERTIFICATE", "")
    proofledger.Client("genesis.json")


def test_altered_or_unrelated_evidence_is_refused(client, tmp_path):
    evidence = tmp_path / "evidence.json"
    client.get_proof_verdict(4, 0, wait=True, evidence_file=evidence)
    with pytest.raises(proofledger.VerificationError, match="commitment"):
        proofledger.verify_files("genesis.json", [evidence], commitment=client.get_slot(5)["content"]["commitment"])
    content = client.get_slot(4)["content"]
    proofledger.verify_files("genesis.json", [evidence], **content)
    for size_bytes in None, 2 * content["size_bytes"]:
        with pytest.raises(proofledger.VerificationError, match="bytes"):
            proofledger.verify_files("genesis.json", [evidence], **content | {"size_bytes": size_bytes})
    document = json.loads(evidence.read_text())
    document["proof"]["certified"]["checkpoint"]["slash_count"] += 1
    evidence.write_text(json.dumps(document))
    for paths in [[evidence], [tmp_path / "absent.json"], []]:
        with pytest.raises(proofledger.VerificationError):
            proofledger.verify_files("genesis.json", paths)


def test_query_includes_the_operation_before_it(client, tmp_path):
    customer = client.get_market_status()["customer_count"]
    record = {"public_key": proofledger.create_key_file(tmp_path / "new.key"), "challenge_quota": 3}
    operation = {"register_customer": {"customer": customer, "record": record}}
    sequence = client.apply_market_operation(operation, key="market.key")
    assert client.get_customer(customer)["public_key"] == proofledger.read_public_key(tmp_path / "new.key")
    client.get_proof_verdict(0, client.get_slot(0)["period"], wait=True)
    operations = [event["body"]["operation"] for event in client.list_events() if "operation" in event["body"]]
    assert [it["signed"]["market"]["operation"] for it in operations if it["sequence"] == sequence] == [operation]


def test_deposit_reference_is_that_of_the_commands():
    expected = "fba55e53d186e09226d14104eda2aa54b053b0896996095d661b240006f5b6c9"
    assert proofledger.compute_deposit_reference("INV 7") == expected
    with pytest.raises(ValueError, match="placeholder"):
        proofledger.compute_deposit_reference("N/A")


def test_range_is_retrieved_and_a_wrong_key_stores_nothing(client, tmp_path):
    retriever, output = proofledger.Retriever(client, customer=0, key="customer-0.key"), tmp_path / "part"
    with pytest.raises(ValueError, match="mask_key"):
        retriever.retrieve_file(0, output, mask_key="00" * 32)
    assert not output.exists()
    commitment = proofledger.compute_commitment("provider-0/slots/0")
    retriever.retrieve_file(0, output, **commitment, offset=5, length=100)
    assert output.read_bytes() == Path("provider-0/slots/0").read_bytes()[5:105]
    with pytest.raises(FileExistsError):
        retriever.retrieve_file(0, output, **commitment)


def test_withheld_file_names_its_missed_challenge(client, tmp_path):
    retriever = proofledger.Retriever(client, customer=0, key="customer-0.key", escalate=True)
    mask_key = proofledger.compute_commitment("provider-1/slots/4")["mask_key"]
    with pytest.raises(proofledger.IncompleteError) as failure:
        retriever.retrieve_file(4, tmp_path / "file", mask_key=mask_key)
    assert failure.value.missing_ranges == [(0, 16384)]
    assert list(map(client.get_challenge_verdict, failure.value.missed_challenges)) == ["missing"]


def test_threads_share_a_client(client):
    with ThreadPoolExecutor() as pool:
        contents = [slot["content"] for slot in pool.map(client.get_slot, range(8))]
    assert contents == [slot["content"] for slot in client.get_slots(range(8))]


def test_bad_input_raises_the_documented_exception(client):
    with pytest.raises(proofledger.NotFoundError):
        client.get_slot(999)
    with pytest.raises(proofledger.NotFoundError):
        client.get_proof_verdict(0, 999)
    with pytest.raises(proofledger.NotFoundError, match="did not exist"):
        client.get_proof_verdict(999, 0, wait=True)
    with pytest.raises(proofledger.RejectedError) as rejection:
        client.apply_market_operation({"release_slot": {"slot": 999}}, key="market.key")
    assert rejection.value.reason == "unknown_slot"
    with pytest.raises(ValueError, match="slot"):
        client.apply_market_operation({"release_slot": {}}, key="market.key")
    with pytest.raises(FileNotFoundError, match="absent.key"):
        client.file_challenge(0, customer=0, key="absent.key")
    with pytest.raises(FileExistsError):
        proofledger.create_key_file("market.key")
    with pytest.raises(ValueError, match="market.key"):
        proofledger.Client("market.key")


def test_signal_interrupts_a_wait(client):
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(1)
    with pytest.raises(KeyboardInterrupt):
        client.get_proof_verdict(0, 999, wait=True)


def test_forked_process_gets_an_error_and_can_drop_the_client(network):
    client = proofledger.Client("genesis.json")
    client.get_slot(0)
    if (process_id := os.fork()) == 0:
        try:
            client.get_slot(0)
        except RuntimeError:
            pass
        else:
            os._exit(1)
        del client
        os._exit(0)
    assert os.waitpid(process_id, 0)[1] == 0


def test_stopped_network_is_unavailable(tmp_path):
    with run_devnet(tmp_path) as directory:
        client = proofledger.Client(directory / "genesis.json")
    with pytest.raises(proofledger.UnavailableError):
        client.get_slot(0)


def run_program(source):
    return subprocess.run([sys.executable, "-c", textwrap.dedent(source)], check=True, timeout=120)


def test_forked_process_verifies_files(client, tmp_path):
    client.get_proof_verdict(4, 0, wait=True, evidence_file=tmp_path / "evidence.json")
    run_program(f"""
        import os, signal, proofledger
        paths = ["{tmp_path}/evidence.json"] * 2
        expected = proofledger.verify_files("genesis.json", paths)
        if (process_id := os.fork()) == 0:
            signal.alarm(60)
            os._exit(proofledger.verify_files("genesis.json", paths) != expected)
        assert os.waitpid(process_id, 0)[1] == 0
    """)


def test_signal_handler_can_use_the_client(network):
    run_program("""
        import signal, sys, proofledger
        client = proofledger.Client("genesis.json")
        signal.signal(signal.SIGALRM, lambda *_: sys.exit(client.get_slot(0)["slot"]))
        signal.alarm(1)
        client.get_proof_verdict(0, 999, wait=True)
        sys.exit(1)
    """)


def test_waiting_daemon_thread_survives_the_exit(network):
    run_program("""
        import ctypes, threading, time, proofledger
        # Another library's exit handler takes 300 ms.
        libc = ctypes.CDLL(None)
        getattr(libc, "__cxa_atexit")(libc.usleep, ctypes.c_void_p(300_000), None)
        client = proofledger.Client("genesis.json")
        threading.Thread(target=lambda: client.get_proof_verdict(0, 999, wait=True), daemon=True).start()
        time.sleep(0.5)
    """)
