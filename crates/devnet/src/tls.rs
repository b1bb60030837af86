//! The TLS certificate of a test network's APIs.

use std::fs;
use std::path::Path;

use anyhow::Result;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Digest, Genesis};
use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;
use rsa::PrivateKey;
use rsa::pkcs8::{EncodePrivateKey, LineEnding};

pub const CERTIFICATE_FILE_NAME: &str = "certificate.pem";
const KEY_FILE_NAME: &str = "tls.key";
/// RSA is what most authorities issue, and its handshakes cost a server the most.
const RSA_KEY_BITS: usize = 2048;

/// A self-signed certificate and its key, which all validators share.
#[derive(Clone, Debug, PartialEq)]
pub struct TlsIdentity {
    pub certificate_pem: String,
    key_pem: String,
}

impl TlsIdentity {
    /// Gives the same result on every machine. It is valid for `hosts` and for 127.0.0.1.
    pub fn derive(seed: TestnetSeed, hosts: &[String]) -> Result<Self> {
        let mut rng = ChaCha20Rng::from_seed(Digest::hash_value("testnet TLS key", &seed.0).0);
        let key_pem = PrivateKey::new(&mut rng, RSA_KEY_BITS)?.to_pkcs8_pem(LineEnding::LF)?;
        let names = hosts.iter().map(|host| host.trim_matches(['[', ']'])).chain(["127.0.0.1"]);
        let parameters = rcgen::CertificateParams::new(Vec::from_iter(names.map(str::to_owned)))?;
        let certificate = parameters.self_signed(&rcgen::KeyPair::from_pem(&key_pem)?)?;
        Ok(Self { certificate_pem: certificate.pem(), key_pem: key_pem.to_string() })
    }

    /// Writes both files into `directory`, and returns the `[api.tls]` table that names them.
    pub(crate) fn write_files(&self, directory: &Path) -> Result<toml::Table> {
        let mut table = toml::Table::new();
        for (setting, file_name, pem) in [
            ("certificate_file", CERTIFICATE_FILE_NAME, &self.certificate_pem),
            ("key_file", KEY_FILE_NAME, &self.key_pem),
        ] {
            let path = directory.join(file_name);
            fs::write(&path, pem)?;
            table.insert(setting.into(), toml::Value::try_from(path)?);
        }
        Ok(table)
    }
}

/// Makes every `api_url` an `https://` URL.
pub fn require_tls(genesis: &mut Genesis) {
    for entry in &mut genesis.validators {
        entry.api_url = entry.api_url.replacen("http://", "https://", 1);
    }
}

#[test]
fn identity_depends_only_on_the_seed_and_the_hosts() {
    let hosts = ["a.example".to_owned(), "[2001:db8::1]".to_owned()];
    let [first, repeated, other] =
        [1, 1, 2].map(|seed| TlsIdentity::derive(TestnetSeed(seed), &hosts).unwrap());
    assert_eq!(first, repeated);
    assert_ne!(first.key_pem, other.key_pem);
}
