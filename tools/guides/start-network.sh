#!/usr/bin/env bash
# Founds a network for a rehearsal in the working directory, and starts its four validators.
# Each validator's directory has its files, node.log and node.pid. `kill $(cat */node.pid)` stops them.
set -euo pipefail

declare -A hosts=([north]=127.0.0.1 [east]=127.0.0.2 [south]=127.0.0.3 [west]=127.0.0.4)
for name in "${!hosts[@]}"; do
    mkdir "$name"
    proofledger keygen "$name/validator.key" --validator "$name" --stake 100 \
        --peer-address "${hosts[$name]}:7100" --api-url "http://${hosts[$name]}:7200"
done
mkdir market
proofledger genesis --name rehearsal --validators {north,east,south,west}/validator.public.json \
    --market-public-key "$(proofledger keygen market/market.key)" \
    --set period_rounds=60
cp genesis.json market
for name in "${!hosts[@]}"; do
    cp genesis.json registry.bin "$name"
    printf 'peer_listen_address = "%s:7100"\napi_listen_address = "%s:7200"\n' \
        "${hosts[$name]}" "${hosts[$name]}" >"$name/node.toml"
    proofledger init --config "$name/node.toml"
    proofledger node --config "$name/node.toml" &>"$name/node.log" &
    echo $! >"$name/node.pid"
done
for host in "${hosts[@]}"; do
    curl --silent --fail --retry 120 --retry-delay 1 --retry-all-errors "http://$host:7200/health/ready"
done
