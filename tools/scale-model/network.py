"""Network namespaces with rate-limited links. No packet leaves them."""

import subprocess
from contextlib import ExitStack

MTU = 60000


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def create_namespace(stack: ExitStack, name: str) -> None:
    run_commands(f"ip netns add {name}")
    stack.callback(run_commands, f"ip netns delete {name}")
    run_commands(f"ip -n {name} link set lo up")


def create_hub(stack: ExitStack, hub: str) -> None:
    """Creates the namespace of the clients, whose bridge connects all validators."""
    create_namespace(stack, hub)
    run_commands(
        f"ip -n {hub} link add br0 mtu {MTU} up type bridge",
        f"ip -n {hub} address add 192.0.2.254/24 dev br0",
    )


def connect_host(stack: ExitStack, hub: str, index: int, link_mbit: float) -> str:
    """Creates the namespace `HUB-INDEX`, and returns its address.

    A router shapes the link, so that the sender's TCP small queues do not limit the link's queue.
    """
    name, router, port = f"{hub}-{index}", f"{hub}-router{index}", f"port{index}"
    address = f"192.0.2.{index + 1}"
    shaper = f"root tbf rate {link_mbit}mbit burst 64kb latency 500ms"
    create_namespace(stack, name)
    create_namespace(stack, router)
    run_commands(
        f"ip -n {hub} link add name {port} mtu {MTU} type veth peer name uplink mtu {MTU} netns {router}",
        f"ip -n {hub} link set {port} master br0 up",
        f"ip -n {router} link add name downlink mtu {MTU} type veth peer name eth0 mtu {MTU} netns {name}",
        f"ip -n {router} address add 192.0.2.{index + 128}/24 dev uplink",
        f"ip -n {router} address add 198.51.100.1/32 dev downlink",
        f"ip -n {router} link set uplink up",
        f"ip -n {router} link set downlink up",
        f"ip -n {router} route add {address}/32 dev downlink",
        f"ip netns exec {router} sysctl -q net.ipv4.ip_forward=1"
        " net.ipv4.conf.uplink.proxy_arp=1 net.ipv4.neigh.uplink.proxy_delay=0",
        f"ip -n {name} address add {address}/32 dev eth0",
        f"ip -n {name} link set eth0 up",
        f"ip -n {name} route add default via 198.51.100.1 dev eth0 onlink",
        f"tc -n {router} qdisc add dev uplink {shaper}",
        f"tc -n {router} qdisc add dev downlink {shaper}",
    )
    return address
