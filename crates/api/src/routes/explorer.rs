//! Serves the explorer page from files embedded in the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

use crate::state::SharedState;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! embed_asset {
    ($name:literal, $content_type:expr) => {
        (
            concat!("/explorer/", $name),
            $content_type,
            include_str!(concat!("../../explorer/", $name)),
        )
    };
}

/// The path, content type and content of each file.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../explorer/index.html")),
    embed_asset!("icon.svg", "image/svg+xml"),
    embed_asset!("style.css", "text/css; charset=utf-8"),
    embed_asset!("api.js", JAVASCRIPT),
    embed_asset!("chart.js", JAVASCRIPT),
    embed_asset!("components.js", JAVASCRIPT),
    embed_asset!("details.js", JAVASCRIPT),
    embed_asset!("export.js", JAVASCRIPT),
    embed_asset!("format.js", JAVASCRIPT),
    embed_asset!("health.js", JAVASCRIPT),
    embed_asset!("lifecycle.js", JAVASCRIPT),
    embed_asset!("main.js", JAVASCRIPT),
    embed_asset!("overview.js", JAVASCRIPT),
    embed_asset!("records.js", JAVASCRIPT),
    embed_asset!("upgrade.js", JAVASCRIPT),
    embed_asset!("paging.js", JAVASCRIPT),
    embed_asset!("route.js", JAVASCRIPT),
    embed_asset!("slash-total.js", JAVASCRIPT),
    embed_asset!("update.js", JAVASCRIPT),
];

pub fn build_routes() -> Router<SharedState> {
    ASSETS.iter().fold(Router::new(), |router, &(path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
