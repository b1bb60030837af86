//! Tests a validator's API as a new client without an account does.

use std::collections::HashMap;
use std::sync::Arc;

use http_body_util::Full;
use hyper::Request;
use hyper::header::CONTENT_TYPE;
use parking_lot::Mutex;
use proofledger_types::api::HEARTBEAT_PATH;
use proofledger_types::{Addresses, Parameters, ValidatorId};

use super::ConnectionSettings;
use super::target::Target;
use crate::ClientConfig;
use crate::policy::Timing;

/// The request is padded to this size, so that it also fails on a path that drops full packets.
const BODY_BYTES: usize = 2048;

/// Validators use it to tell an outage of their APIs from the silence of a provider.
pub struct ApiProbe {
    settings: ConnectionSettings,
    /// They keep the last addresses, so that a failure of the name service fails no probe.
    targets: Mutex<HashMap<ValidatorId, Arc<Target>>>,
}

impl ApiProbe {
    /// It accepts every certificate: a validator does not know which roots providers trust, and a
    /// probe sends no secret and reads no data.
    pub fn new(parameters: &Parameters) -> Self {
        let config = ClientConfig::default();
        let settings = ConnectionSettings::new(
            &config,
            Arc::default(),
            &Timing::new(parameters),
            Arc::default(),
        )
        .and_then(|settings| settings.ignore_certificates(&config))
        .expect("the default configuration has no root_certificate_pem");
        Self { settings, targets: Mutex::default() }
    }

    fn get_target(&self, validator: ValidatorId, addresses: &Addresses) -> Arc<Target> {
        let create_target = || Arc::new(Target::new(addresses, &self.settings.resolver));
        let mut targets = self.targets.lock();
        let target = targets.entry(validator).or_insert_with(create_target);
        if !target.has_addresses(addresses) {
            *target = create_target();
        }
        target.clone()
    }

    /// Returns whether the `api_url` accepts an empty heartbeat on a new connection. The caller sets the timeout.
    pub async fn is_reachable(&self, validator: ValidatorId, addresses: &Addresses) -> bool {
        let target = self.get_target(validator, addresses);
        let body = format!("{:BODY_BYTES$}", r#"{"providers":[]}"#);
        let request = Request::post(HEARTBEAT_PATH).header(CONTENT_TYPE, "application/json");
        let request = request.body(Full::new(body.into())).expect("every part is a constant");
        let result = async {
            let connection = self.settings.dial_target(&target, || None, Arc::default()).await?;
            let response = connection.send_request(request).await;
            response.map(|response| response.status()).map_err(|failure| failure.error)
        };
        let result = result.await;
        tracing::trace!(api_url = addresses.api_url, ?result, "probed an API");
        result.is_ok_and(|status| status.is_success())
    }
}
