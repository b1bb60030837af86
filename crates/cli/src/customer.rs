//! `proofledger challenges` and `proofledger quota`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use proofledger_client::Client;
use proofledger_types::api::Quota;
use proofledger_types::{CustomerId, SlotId};

use crate::listing::{ListOptions, report_next_cursor};
use crate::network::NetworkOptions;
use crate::output::{format_count, print_json};
use crate::query::{QueryOptions, StateDocument, describe_deadline, print_state};
use crate::rows::read_slots;

#[derive(Subcommand)]
pub enum CustomerCommand {
    /// List the challenges of a slot or a customer, with their verdicts
    ///
    /// Validators keep the last 67 million challenges; `missing --challenges` has every miss.
    /// `proofledger explain --challenge ID` verifies a row against a certificate.
    #[command(
        after_help = "Example:\n  proofledger challenges --customer 0 --csv > challenges.csv"
    )]
    Challenges {
        /// Only the challenges against this slot
        #[arg(long)]
        slot: Option<SlotId>,
        /// Only those against each slot in the column `slot` of this file, slot by slot
        #[arg(long, value_name = "FILE", conflicts_with_all = ["slot", "limit"])]
        from_csv: Option<PathBuf>,
        /// Only the challenges of this customer
        #[arg(long)]
        customer: Option<CustomerId>,
        #[command(flatten)]
        list: ListOptions,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Show how many challenges a customer can still file in the open period
    #[command(after_help = "Example:\n  proofledger quota --customer 0")]
    Quota {
        /// The customer's identifier
        #[arg(long)]
        customer: CustomerId,
        #[command(flatten)]
        options: QueryOptions,
    },
}

impl CustomerCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Challenges { slot, from_csv, customer, list, network } => {
                let (slots, mut writer) = match from_csv {
                    Some(path) => {
                        (read_slots(&path)?.into_iter().map(Some).collect(), list.start_list(true))
                    }
                    None => (vec![slot], list.start_list(false)),
                };
                let connection = network.connect().await?;
                for slot in slots {
                    let create_pager = |client: &Client| client.list_challenges(slot, customer);
                    let next_cursor =
                        writer.write_pages(&connection, create_pager, list.cursor, async |items| {
                            Ok(items)
                        });
                    next_cursor.await?.into_iter().for_each(report_next_cursor);
                }
                Ok(())
            }
            Self::Quota { customer, options } => print_quota(customer, options).await,
        }
    }
}

async fn print_quota(customer: CustomerId, options: QueryOptions) -> Result<()> {
    let connection = options.network.connect().await?;
    let fetch = async |client: Client| Ok(client.get_customer(customer).await?);
    let account = connection.fetch_counts(fetch).await?;
    let stale_reason = connection.stale_reason.clone();
    if options.json {
        return print_json(&StateDocument { state: &account, stale_reason });
    }
    let describe_quota = |quota: Quota| {
        format!(
            "{}, {}",
            format_count(quota.challenge_quota, "challenge", "challenges"),
            format_count(quota.extent_quota, "extent", "extents")
        )
    };
    // In the period of its registration, a customer has nothing left although it has filed nothing.
    let is_new = account.remaining_count == 0 && account.filed_count < account.challenge_quota;
    let filed_extent_count = if is_new {
        0
    } else {
        account.extent_quota.saturating_sub(account.remaining_extent_count)
    };
    print_state(
        stale_reason,
        &[
            ("customer", customer.to_string()),
            ("period", account.period.to_string()),
            ("quota per period", account.challenge_quota.to_string()),
            ("extents per period", account.extent_quota.to_string()),
            ("next period's quotas", account.next_quota.map_or("unknown".into(), describe_quota)),
            ("challenges filed", account.filed_count.to_string()),
            ("extents filed", filed_extent_count.to_string()),
            ("challenges left", account.remaining_count.to_string()),
            ("extents left", account.remaining_extent_count.to_string()),
            ("renewal", describe_deadline(&connection.fetch_status().await?)),
        ],
    )
}
