# Units, secrets and monitoring

**Problem.** The repository had alert rules and nothing else to deploy with. A key with mode 440, as Kubernetes and systemd mount secrets, was refused.

## A key in a read-only directory

Accepting the mode was one bit. But a validator keeps three records beside its key, and in a read-only directory it ran without them. It then had no guard against a second `init`, and no statement for a recovery, so slots would be waived. Mounted secrets would have made that the usual case.

| Option | Result |
| --- | --- |
| Keep running without records, with a warning | Rejected: the loss shows only during a disaster |
| Fall back to the data directory | Rejected: the records exist to outlive it |
| Copy the secret to a writable volume at start | Rejected: it leaves a second copy of the key |
| `key_record_directory`, and no start without writable records | Chosen. It costs operators with a read-only key one line at the upgrade |

The setting adds two hazards, and both are refused: a directory that lacks a record that is still beside the key, and one inside the data. The node does not create the directory, because an empty one would stand in for a volume that is not mounted.

## `node --check`

It shares the start's loaders, and takes no lock, so that it can check a renewed certificate beside the running node. It is deliberately no `ExecStartPre`: an expired certificate fails the check, but must not keep a validator out of consensus.
Whatever a proxy could explain, such as a loopback listener or a certificate for another host, is a warning.

## Units

- The confinement is one drop-in for the prefix `proofledger-`, instead of four copies. `systemd-analyze security` gives each service an exposure of 1.6 of 10.
- `@resources` stays allowed, because the evaluator calls `setpriority` and panics if that fails.
- The first draft set `LimitNOFILE=131072` for nodes. That lowers systemd's hard limit of 524,288, to which the node raises itself, so it is gone.
- The provider's unit requires the mount of its state, but not its slot disks. `RequiresMountsFor` on those would turn one failed disk into slashes for all disks.

## Scheduled scrubbing

A schedule inside the daemon would also serve containers. But it needs a persistent position, and a new class in the disk scheduler, so that a full read never delays a proof. A timer has the first in `Persistent=` and, under a scheduler that honors it, the second in `IOSchedulingClass=idle`.
Its result reaches Prometheus as a text file, because a failed unit alone alerts nobody. A scrub that cannot finish leaves the old file, which a second alert reports by its age.

## What was checked, and what was not

No systemd, Docker engine or Grafana ran on the development machine.

- The guide's production commands ran once in a mount namespace, up to `systemctl`. A validator, a daemon and a scrub then ran as the user `proofledger` with a read-only `/etc/proofledger`, under `strace`.
  They made 85 different system calls, all in `@system-service` and none in `@privileged`, used only `AF_INET` and `AF_UNIX`, and mapped no writable and executable memory.
- The Dockerfile's build context passed `cargo check --locked --release` for the one package, and its second `RUN` step ran in a mount namespace, where a validator then became ready as user 10001. No image was built.
- The dashboards' queries were evaluated by a real Prometheus. Their layout has never been rendered.
