"""The queries of the dashboards and of the alert rules parse, and name only metrics that a scrape has."""

import json
import re
import subprocess
import time
from pathlib import Path

import pytest
import yaml
from conftest import DEPLOY_DIRECTORY, Host

KEYWORDS = {"and", "or", "unless", "offset", "bool"}
ROLES = ["validator", "provider"]


def list_queries(role: str) -> list[str]:
    panels = json.loads((DEPLOY_DIRECTORY / f"grafana/{role}s.json").read_text())[
        "panels"
    ]
    groups = yaml.safe_load(
        (DEPLOY_DIRECTORY / f"prometheus/{role}-alerts.yml").read_text()
    )["groups"]
    items = [target for panel in panels for target in panel.get("targets", [])]
    items += [rule for group in groups for rule in group["rules"]]
    return [item["expr"].replace("$__rate_interval", "1m") for item in items]


def find_unknown_metrics(query: str, scrape: str) -> set[str]:
    query = re.sub(r"\{.*?\}|\[.*?\]|\w+ by \(.*?\)", "", query)
    names = set(re.findall(r"\b[A-Za-z_]\w*\b(?!\()", query))
    # Prometheus adds `up` to each scrape.
    return names - KEYWORDS - {"up", *re.findall(r"^\w+", scrape, re.MULTILINE)}


def check_syntax(directory: Path, queries: list[str]) -> bool:
    rules = [
        {"record": f"query_{index}", "expr": query}
        for index, query in enumerate(queries)
    ]
    (directory / "rules.yml").write_text(
        json.dumps({"groups": [{"name": "queries", "rules": rules}]})
    )
    return (
        subprocess.run(
            ["promtool", "check", "rules", directory / "rules.yml"], check=False
        ).returncode
        == 0
    )


@pytest.mark.parametrize("role", ROLES)
def test_every_metric_is_in_a_scrape(role: str, request: pytest.FixtureRequest) -> None:
    scrape, queries = request.getfixturevalue(f"{role}_scrape"), list_queries(role)
    assert len(queries) > 30
    assert {
        name for query in queries for name in find_unknown_metrics(query, scrape)
    } == set()


@pytest.mark.parametrize("role", ROLES)
def test_every_query_parses(role: str, tmp_path: Path) -> None:
    assert check_syntax(tmp_path, list_queries(role))


def test_checks_reject_wrong_queries(validator_scrape: str, tmp_path: Path) -> None:
    query = 'sum by (le) (rate(proofledger_slashes{a="b"}[1m])) or profledger_ready + proofledger_ready'
    assert find_unknown_metrics(query, validator_scrape) == {
        "proofledger_slashes",
        "profledger_ready",
    }
    assert not check_syntax(tmp_path, ["rate(proofledger_ready)"])


def test_rules_and_configurations_pass_promtool() -> None:
    for arguments in (
        "test rules alerts.test.yml",
        "check config --syntax-only prometheus.yml provider-prometheus.yml",
    ):
        subprocess.run(
            ["promtool", *arguments.split()],
            cwd=DEPLOY_DIRECTORY / "prometheus",
            check=True,
        )


def test_expiry_is_that_of_the_certificate(validator_scrape: str) -> None:
    (expiry,) = re.findall(
        r"^proofledger_tls_certificate_expiry_timestamp_seconds (\d+)",
        validator_scrape,
        re.MULTILINE,
    )
    assert round((int(expiry) - time.time()) / 86400) == 30


def test_scrub_reports_a_damaged_file(host: Host, provider_scrape: str) -> None:
    assert 'scrub_faulty_slots{provider="2"} 0\n' in provider_scrape
    next((host.root / "srv/slots").glob("[0-9]*")).write_text("damaged")
    assert host.start_unit("scrub").wait() == 1
    result = (host.root / "var/lib/proofledger-scrub/scrub.prom").read_text()
    assert 'scrub_faulty_slots{provider="2"} 1\n' in result
    subprocess.run(
        ["promtool", "check", "metrics"], input=result, text=True, check=True
    )
