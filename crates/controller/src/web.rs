//! The web page's static files. They hold no cluster data, so they need no credentials.

use axum::{Router, http::header, routing::get};

/// Only this origin's files load, and the browser refuses to parse any string as markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! embed_asset {
    ($name:literal, $content_type:expr) => {
        (concat!("/assets/", $name), $content_type, include_str!(concat!("../web/", $name)))
    };
}

/// The path, content type and content of each file.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../web/index.html")),
    embed_asset!("style.css", "text/css; charset=utf-8"),
    embed_asset!("icon.svg", "image/svg+xml"),
    embed_asset!("actions.js", SCRIPT),
    embed_asset!("api.js", SCRIPT),
    embed_asset!("backups.js", SCRIPT),
    embed_asset!("data-age.js", SCRIPT),
    embed_asset!("dom.js", SCRIPT),
    embed_asset!("format.js", SCRIPT),
    embed_asset!("lineage-graph.js", SCRIPT),
    embed_asset!("machines.js", SCRIPT),
    embed_asset!("main.js", SCRIPT),
    embed_asset!("overview.js", SCRIPT),
    embed_asset!("rack-map.js", SCRIPT),
    embed_asset!("selection.js", SCRIPT),
    embed_asset!("snapshots.js", SCRIPT),
    embed_asset!("volume-detail.js", SCRIPT),
    embed_asset!("volume-table.js", SCRIPT),
];

pub fn build_router() -> Router {
    FILES.iter().fold(Router::new(), |router, &(path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
