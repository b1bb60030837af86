//! An ordered map for each provider.

use std::collections::BTreeMap;
use std::hint::black_box;

use proofledger_types::ProviderId;

/// Most providers have a few entries, which are one node of their own tree. Unlike the path through
/// a tree of all providers, that node can be prefetched.
#[derive(Default)]
pub struct ProviderIndex<K, V> {
    /// By provider.
    maps: Vec<BTreeMap<K, V>>,
    entry_count: usize,
}

impl<K: Copy + Ord, V: Copy> ProviderIndex<K, V> {
    pub fn entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn count_provider_entries(&self, provider: ProviderId) -> usize {
        self.maps.get(provider.to_usize()).map_or(0, BTreeMap::len)
    }

    pub fn insert_entry(&mut self, provider: ProviderId, key: K, value: V) {
        if provider.to_usize() >= self.maps.len() {
            self.maps.resize_with(provider.to_usize() + 1, BTreeMap::new);
        }
        self.entry_count +=
            usize::from(self.maps[provider.to_usize()].insert(key, value).is_none());
    }

    pub fn remove_entry(&mut self, provider: ProviderId, key: K) -> Option<V> {
        let map = self.maps.get_mut(provider.to_usize())?;
        let value = map.remove(&key)?;
        self.entry_count -= 1;
        if map.is_empty() {
            // An empty map would keep its root node.
            map.clear();
        }
        Some(value)
    }

    /// Iterates in ascending order over the entries of `provider`, starting at `from`.
    pub fn iter_provider(&self, provider: ProviderId, from: K) -> impl Iterator<Item = (K, V)> {
        let entries = self.maps.get(provider.to_usize()).map(|map| map.range(from..));
        entries.unwrap_or_default().map(|(&key, &value)| (key, value))
    }

    /// Iterates in ascending order over all providers and their keys.
    pub fn iter_keys(&self) -> impl Iterator<Item = (ProviderId, K)> {
        let maps = (0..).map(ProviderId).zip(&self.maps);
        maps.flat_map(|(provider, map)| map.keys().map(move |&key| (provider, key)))
    }

    /// Loads the first node of `provider` into the cache.
    pub fn prefetch_provider(&self, provider: ProviderId) {
        let entry = self.maps.get(provider.to_usize()).and_then(BTreeMap::first_key_value);
        black_box(entry.map(|(&key, &value)| (key, value)));
    }
}
