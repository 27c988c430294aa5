//! A request whose body is a stream of any length. It cannot be repeated.

use std::convert::Infallible;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use http_body::Frame;
use http_body_util::StreamBody;
use mirrorvol_api::{ApiError, routes::Route};
use mirrorvol_core::id::Name;
use reqwest::{Body, header::CONTENT_TYPE};
use serde::de::DeserializeOwned;

use super::{ApiClient, ClusterFile, configure_http_client, decode_response};

impl ApiClient {
    pub async fn upload_stream<Request, T: DeserializeOwned>(
        &self,
        cluster_file: &ClusterFile,
        route: Route<Request, T>,
        volume: &Name,
        chunks: impl Stream<Item = Bytes> + Send + Sync + 'static,
    ) -> Result<T> {
        let (url, _) = self.select_controller().await?;
        // A read timeout would limit the whole upload. TCP keepalive detects a lost controller.
        let http = configure_http_client(cluster_file)?.build()?;
        let frames = chunks.map(|chunk| Ok::<_, Infallible>(Frame::data(chunk)));
        let request = (http.put(url.join(&route.format_path(&[volume]))?))
            .bearer_auth(self.token.as_str())
            .header(CONTENT_TYPE, "application/octet-stream")
            .body(Body::wrap(StreamBody::new(frames)));
        decode_response(request.send().await).await.map_err(|error| match error.is::<ApiError>() {
            true => error,
            false => anyhow!(
                "the connection to the controller at {url} failed ({}). The import is applied wholly \
                 or not at all: see `mirrorvol volume status {volume}`, and repeat the command",
                error.root_cause()
            ),
        })
    }
}
