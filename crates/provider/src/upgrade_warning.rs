//! Warns of a scheduled or active protocol version that this release does not run.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use proofledger_client::Client;
use proofledger_types::{LATEST_PROTOCOL_VERSION, ScheduledUpgrade, UnsupportedVersion};

use crate::metrics::Metrics;
use crate::poll_timer::wait_for_poll;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const REMINDER_INTERVAL: Duration = Duration::from_secs(600);

pub fn describe_unsupported_version(unsupported: UnsupportedVersion) -> String {
    let state = match unsupported {
        UnsupportedVersion::Scheduled(ScheduledUpgrade { first_period, .. }) => {
            format!("scheduled for period {first_period}")
        }
        UnsupportedVersion::Active(_) => "active".into(),
    };
    format!(
        "protocol version {} is {state}, but this release supports only versions up to \
         {LATEST_PROTOCOL_VERSION}; install a newer release, or slots may be slashed",
        unsupported.get_version()
    )
}

/// Says why nothing is proved while the network runs a version that this release has dropped.
pub async fn monitor_migration(client: &Client) -> Infallible {
    let mut reminder_time = None;
    loop {
        wait_for_poll(POLL_INTERVAL).await;
        match client.get_outdated_version() {
            Some(version) if reminder_time.is_none_or(|time| Instant::now() >= time) => {
                tracing::error!(
                    "the network runs protocol version {version}, in which this release proves \
                     nothing; it waits until the validators have run `proofledger migrate`, and \
                     until they stop for that, only the daemon of the previous release avoids slashes"
                );
                reminder_time = Some(Instant::now() + REMINDER_INTERVAL);
            }
            None if reminder_time.take().is_some() => tracing::info!("the network has migrated"),
            _ => {}
        }
    }
}

pub async fn monitor_versions(client: &Client, metrics: &Metrics) -> Infallible {
    let (mut previous, mut reminder_time) = (None, Instant::now());
    loop {
        wait_for_poll(POLL_INTERVAL).await;
        let current = client.get_unsupported_version();
        let has_changed = std::mem::replace(&mut previous, current) != current;
        let period = metrics.period.get();
        let (version, first_period) = match current {
            Some(UnsupportedVersion::Scheduled(upgrade)) => {
                (upgrade.protocol_version, upgrade.first_period.into())
            }
            Some(UnsupportedVersion::Active(version)) => (version, period),
            None => (0, 0),
        };
        metrics.unsupported_version.set(version.into());
        metrics.unsupported_version_period.set(first_period);
        match current {
            Some(unsupported) if has_changed || Instant::now() >= reminder_time => {
                tracing::error!(period, "{}", describe_unsupported_version(unsupported));
                reminder_time = Instant::now() + REMINDER_INTERVAL;
            }
            None if has_changed => tracing::info!("the scheduled upgrade was cancelled"),
            _ => {}
        }
    }
}
