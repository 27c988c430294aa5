//! Checks of each configured etcd endpoint.

use futures_util::future::join_all;

use crate::{
    Client, Error,
    entry::encode_value,
    etcd::messages::{RangeRequest, RequestOp},
};

const PROBE_PREFIX: &str = "/mirrorvol/endpoint-probe/";

impl Client {
    /// Returns the endpoints that answer, but do not show a write of this client. They belong to another
    /// etcd cluster. Its id may be equal, since a restore derives that from the members' peer URLs.
    pub async fn list_foreign_endpoints(&self) -> Result<Vec<String>, Error> {
        if self.transport.iter_endpoints().len() == 1 {
            return Ok(Vec::new());
        }
        let key = &format!("{PROBE_PREFIX}{:016x}", fastrand::u64(..));
        self.write_unconditionally(RequestOp::new_put(key, encode_value(&()), 0)).await?;
        let read_key = async |(index, endpoint): (usize, String)| {
            let request = RangeRequest { key: key.clone(), ..RangeRequest::default() };
            let (response, _) = self.transport.call_member(index, request).await?;
            response.kvs.is_empty().then_some(endpoint)
        };
        let endpoints = Vec::from_iter(self.transport.iter_endpoints().cloned());
        let results = join_all(endpoints.into_iter().enumerate().map(read_key)).await;
        self.write_unconditionally(RequestOp::new_delete(key)).await?;
        Ok(results.into_iter().flatten().collect())
    }
}
