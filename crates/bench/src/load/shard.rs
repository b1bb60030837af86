//! The division of the clients among generators and workers.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::ProviderId;

use crate::scenario::Scenario;

/// The providers of `region`, or of all regions, whose identifier is `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shard {
    pub region: Option<usize>,
    pub index: usize,
    pub count: usize,
}

impl Shard {
    pub const WHOLE: Self = Self { region: None, index: 0, count: 1 };

    pub(super) fn contains(self, scenario: &Scenario, provider: ProviderId) -> bool {
        provider.to_usize() % self.count == self.index
            && self.region.is_none_or(|region| scenario.get_client_region(provider) == Some(region))
    }

    pub fn count_separate_clients(self, scenario: &Scenario) -> usize {
        let providers = scenario.market.iter_providers();
        providers
            .filter(|&id| scenario.has_separate_client(id) && self.contains(scenario, id))
            .count()
    }

    /// Returns whether this is the one shard of a division that does the work that is not divided.
    pub fn is_primary(self, scenario: &Scenario) -> bool {
        let first_region = scenario.workload.network.iter_client_regions().next();
        self.index == 0 && (self.region.is_none() || self.region == first_region)
    }

    /// Returns a number that differs between the shards of a division.
    pub(super) fn get_stream_index(self) -> u64 {
        (self.region.unwrap_or(0) << 20 | self.index) as u64
    }

    /// Returns one shard per client region that this shard covers, or itself if there is none.
    pub(super) fn split_by_region(self, scenario: &Scenario) -> Vec<Self> {
        let regions = scenario.workload.network.iter_client_regions();
        let shards: Vec<_> = regions.map(|region| Self { region: Some(region), ..self }).collect();
        if self.region.is_some() || shards.is_empty() { vec![self] } else { shards }
    }

    pub fn split(self, part_count: usize) -> impl Iterator<Item = Self> {
        (0..part_count).map(move |part| Self {
            index: self.index + part * self.count,
            count: self.count * part_count,
            ..self
        })
    }

    /// Returns the expected share of the load.
    pub(super) fn get_load_fraction(self, scenario: &Scenario) -> f64 {
        let weights = &scenario.workload.network.client_regions;
        let get_share = |region: usize| weights[region] / weights.iter().sum::<f64>();
        self.region.map_or(1.0, get_share) / self.count as f64
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)?;
        self.region.map_or(Ok(()), |region| write!(formatter, " of client region {region}"))
    }
}

impl FromStr for Shard {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once('/').map(|(index, count)| (index.parse(), count.parse())) {
            Some((Ok(index), Ok(count @ ..=1024))) if index < count => {
                Ok(Self { region: None, index, count })
            }
            _ => Err("expected K/N, with K from 0 to N - 1 and N at most 1024".to_owned()),
        }
    }
}
