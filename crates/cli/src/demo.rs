//! `proofledger demo`.

mod retrieval;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use proofledger_bench::{Outcome, Progress, RunOptions, Workload, run_workload};
use proofledger_evidence::verify_checkpoint;
use proofledger_types::{Amount, Slash};

use crate::network::run_async;

const MAX_LISTED_SLOTS: usize = 3;

pub fn run_demo() -> Result<()> {
    let workload = Workload::parse(include_str!("demo.toml"))?;
    print_line!(
        "A storage market runs on a local network of validator processes.\n\
         Each slot owes one proof per period, and customers file retrieval challenges.\n\
         A few providers cheat, a validator crashes and a datacenter goes offline.\n",
    )?;
    let options =
        RunOptions { binary: std::env::current_exe()?, data_directory: None, thread_count: None };
    // After a write error the run continues to its cleanup, and the summary reports the error.
    let mut print_progress = |progress: Progress| drop(print_line!("{progress}"));
    let outcome = run_workload(&workload, &options, &mut print_progress)?;

    print_slashes(&outcome)?;
    print_line!("\nVerifying the certificates offline, against genesis alone:")?;
    for certified in &outcome.certificates {
        for finding in verify_checkpoint(&outcome.chain, certified.clone())? {
            print_line!("  {}", finding.describe(&outcome.chain))?;
        }
    }
    ensure!(outcome.report.passed, "the demo's checks failed:\n{}", outcome.report);
    print_line!("\nEvery cheater was slashed, no honest provider was, and all validators agree.")?;
    run_async(retrieval::run_retrieval())?;
    Ok(print_line!(
        "The networks are stopped and their files are removed. Next, try `proofledger devnet`."
    )?)
}

fn print_slashes(outcome: &Outcome) -> Result<()> {
    let mut groups = BTreeMap::<_, Vec<&Slash>>::new();
    for (slash, cause) in &outcome.slashes {
        groups.entry((slash.period, cause, slash.provider)).or_default().push(slash);
    }
    print_line!("\nSlashed, with the cause as the simulated providers recorded it:")?;
    print_line!("  period  provider  burned  {:<32}  cause", "slots")?;
    for ((period, cause, provider), mut slashes) in groups {
        slashes.sort_by_key(|slash| slash.slot);
        let amount: Amount = slashes.iter().map(|slash| slash.amount).sum();
        let listed = slashes.iter().take(MAX_LISTED_SLOTS).map(|slash| slash.slot.to_string());
        let mut slots = listed.collect::<Vec<_>>().join(", ");
        if slashes.len() > MAX_LISTED_SLOTS {
            slots += &format!(" and {} more", slashes.len() - MAX_LISTED_SLOTS);
        }
        print_line!("  {period:<6}  {provider:<8}  {amount:<6}  {slots:<32}  {cause}")?;
    }
    Ok(())
}
