//! The banded tuple tree, which is the product's tuple commitment. Its costs include the `compact` tree's,
//! and its openings include the link to the commitment.

use std::io::{Cursor, Read};

use proofledger_protocol::compact::{IndexHeader, add_tuple_tree, index_file};
use proofledger_protocol::{
    Digest, Evidence, LeafOpenings, Obligation, ProofScheme, ProtocolConfig, SlotContent, SlotId,
    Statement, verify_evidence_batch,
};

use crate::Prover;
use crate::disk::MeteredFile;

pub struct BandedTuples {
    index: Vec<u8>,
    header: IndexHeader,
    content: SlotContent,
    config: ProtocolConfig,
}

impl BandedTuples {
    pub fn commit_file(file: &mut MeteredFile) -> Self {
        let mut index = Cursor::new(Vec::new());
        let index = index_file(&mut *file, &mut index)
            .and_then(|_| add_tuple_tree(file, index.get_ref()))
            .expect("cannot read the file")
            .expect("the file must have 1 MiB to 8 GiB");
        let header = IndexHeader::read(&index[..]).expect("the index has a header");
        let mut config = ProtocolConfig::default();
        config.parameters = config.parameters.with_scheme(ProofScheme::Compact);
        Self { index, header, content: header.compute_newest_content(), config }
    }

    fn build_statement(&self, period: usize) -> Statement {
        let obligation = Obligation::Proof { slot: SlotId(0), period: period as u32 };
        Statement::new(obligation, Digest::default(), self.content, ProofScheme::Compact)
    }
}

impl Prover for BandedTuples {
    fn count_index_bytes(&self) -> usize {
        self.index.len()
    }

    fn build_opening(&self, file: &mut MeteredFile, period: usize) -> Vec<u8> {
        let evidence = self.build_statement(period).open_leaves(
            &self.config.parameters,
            &self.header,
            |offset, buffer| {
                file.read_padded(offset as usize, buffer);
                Ok(())
            },
            |offset, buffer| (&self.index[offset as usize..]).read_exact(buffer),
        );
        let Ok(Evidence::Compact(openings)) = evidence else { panic!("the index is intact") };
        openings.0
    }

    fn count_valid_openings(&self, openings: &[(usize, Vec<u8>)]) -> usize {
        let evidence = openings.iter().map(|(_, it)| Evidence::Compact(LeafOpenings(it.clone())));
        let evidence = Vec::from_iter(evidence);
        let statements = openings.iter().map(|&(period, _)| self.build_statement(period));
        let results = verify_evidence_batch(&self.config, statements.zip(&evidence));
        results.into_iter().filter(|&is_valid| is_valid).count()
    }
}
