//! Measures the `compact` scheme on one core, with a file in memory.
//!
//! Run `cargo run --release --example measure_compact -- SIZE_BYTES`.

use std::hint::black_box;
use std::io::{Cursor, Read};
use std::time::Instant;

use proofledger_types::compact::{FileKeys, write_index};
use proofledger_types::*;

const STATEMENT_COUNT: u32 = 20_000;

fn measure_seconds<T>(task: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (black_box(task()), start.elapsed().as_secs_f64())
}

fn main() -> std::io::Result<()> {
    let size_bytes = std::env::args().nth(1).and_then(|text| text.parse().ok());
    let (file, mut index) = (vec![7; size_bytes.unwrap_or(1_500_000_000)], Vec::new());
    let (keys, key_seconds) = measure_seconds(|| FileKeys::derive(&file[..]));
    let (header, tree_seconds) =
        measure_seconds(|| write_index(keys?.0, &file[..], Cursor::new(&mut index)));
    let (header, megabytes) = (header?, file.len() as f64 / 1e6);
    let (key_rate, tree_rate) = (megabytes / key_seconds, megabytes / tree_seconds);
    println!("keys {key_rate:.0} MB/s, tree {tree_rate:.0} MB/s, index {} bytes", index.len());

    for sample_count in [1, 8] {
        let parameters =
            Parameters { proof_sample_count: Some(sample_count), ..Default::default() };
        let config = ProtocolConfig { parameters: parameters.clone(), ..Default::default() };
        let build_claim = |slot| {
            let obligation = Obligation::Proof { slot: SlotId(slot), period: 0 };
            let (seed, content) = (Digest::default(), header.compute_keyed_content());
            let statement = Statement::new(obligation, seed, content, ProofScheme::Compact);
            let evidence = statement.open_leaves(
                &parameters,
                &header,
                |offset, buffer| (&file[offset as usize..]).read_exact(buffer),
                |offset, buffer| (&index[offset as usize..]).read_exact(buffer),
            )?;
            Ok((statement, evidence))
        };
        let (claims, seconds) = measure_seconds(|| {
            (0..STATEMENT_COUNT).map(build_claim).collect::<std::io::Result<Vec<_>>>()
        });
        let (claims, microseconds_per_claim) = (claims?, 1e6 / f64::from(STATEMENT_COUNT));
        println!("{sample_count} samples: building {:.1} us", seconds * microseconds_per_claim);
        for batch_size in [1, 10, 64, 1000] {
            let (are_valid, seconds) = measure_seconds(|| {
                claims.chunks(batch_size).all(|batch| {
                    let pairs = batch.iter().map(|(statement, evidence)| (*statement, evidence));
                    !verify_evidence_batch(&config, pairs).contains(&false)
                })
            });
            assert!(are_valid);
            println!("  batches of {batch_size}: {:.2} us", seconds * microseconds_per_claim);
        }
    }
    Ok(())
}
