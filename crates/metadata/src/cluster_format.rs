//! The cluster's format: the etcd format that its daemons write.
//!
//! Invariant: a process sends no other request to etcd until the cluster has this build's format,
//! and the format is raised only at a revision at which no daemon of an older one is registered.
//!
//! The builds of formats 1 and 2 do not know `FORMAT_KEY`. The raise stops them by also converting
//! the values that they read before they register, acquire a volume or change anything.

use bytes::Bytes;

use crate::{
    Client, Error,
    certificates::REVOCATIONS_KEY,
    client::{MAX_UPDATE_ATTEMPTS, create_contention_error},
    cluster::CLUSTER_KEY,
    entry::{ENTRY_ROOT, ETCD_FORMAT, convert_value, encode_value},
    etcd::{
        messages::{
            Compare, KeyValue, RangeRequest, RangeResponse, RequestOp, TxnRequest, get_prefix_end,
        },
        transport::Transport,
    },
    version::{REGISTRATION_PREFIX, Version, parse_daemon_name},
};

/// Its value is a decimal number without a header, so that every release can read it.
const FORMAT_KEY: &str = "/mirrorvol/format";
/// Every waiting daemon polls, so it stops at the first page that has an older daemon.
const PAGE_KEY_COUNT: i64 = 20;
/// The tables of the client fences of formats 2 to 4.
const OBSOLETE_TABLES: [&str; 4] =
    ["fences", "snapshot-clients", "known-gateways", "awaited-gateways"];

impl Client {
    /// Succeeds if the cluster has this build's format, or has just been raised to it.
    pub async fn confirm_format(&self) -> Result<(), Error> {
        self.transport.check_precondition().await
    }

    /// Stores the format again after a loss or restore of etcd. It never returns.
    pub async fn maintain_format(self) {
        let mut changes = self.transport.terms.subscribe_to_changes();
        loop {
            while establish_format(&self.transport).await.is_err() {
                self.wait_for_renewal().await;
            }
            changes.changed().await.expect("the transport holds the sender");
        }
    }

    /// Returns why this process does not use etcd, if the cluster's format is the cause.
    pub fn get_format_error(&self) -> Option<Error> {
        let error = self.transport.precondition.get_last_error();
        error.filter(|error| matches!(error, Error::OlderDaemons(_) | Error::LaterFormat(_)))
    }
}

/// The precondition of every other call of `transport`.
pub(crate) async fn establish_format(transport: &Transport) -> Result<(), Error> {
    for _ in 0..MAX_UPDATE_ATTEMPTS {
        let stored = read_key(transport, FORMAT_KEY).await?;
        match stored.as_ref().map(parse_format).transpose()? {
            Some(ETCD_FORMAT) => return Ok(()),
            Some(format) if format > ETCD_FORMAT => return Err(Error::LaterFormat(format)),
            _ => {}
        }
        let raise = build_raise(transport, stored).await?;
        if transport.call_unchecked(raise).await?.succeeded {
            tracing::info!(format = ETCD_FORMAT, "set the cluster's format");
            return Ok(());
        }
    }
    Err(create_contention_error(FORMAT_KEY))
}

fn parse_format(pair: &KeyValue) -> Result<u8, Error> {
    let text = String::from_utf8_lossy(&pair.value);
    text.parse().map_err(|_| Error::InvalidValue {
        key: pair.key.clone(),
        reason: format!("{text:?} is not a format number"),
    })
}

/// The transaction fails if any registration was written after the check of the daemons' versions.
async fn build_raise(transport: &Transport, format: Option<KeyValue>) -> Result<TxnRequest, Error> {
    let revision = check_registrations(transport).await?;
    let cluster = read_key(transport, CLUSTER_KEY).await?;
    let revocations = read_key(transport, REVOCATIONS_KEY).await?;
    let mut compare = vec![Compare::for_unmodified_prefix(REGISTRATION_PREFIX, revision)];
    for (key, pair) in
        [(FORMAT_KEY, &format), (CLUSTER_KEY, &cluster), (REVOCATIONS_KEY, &revocations)]
    {
        compare.push(Compare::new(key, pair.as_ref().map_or(0, |pair| pair.mod_revision)));
    }
    let revocations = match &revocations {
        Some(pair) => convert_value(pair)?,
        None => encode_value(&Bytes::new()),
    };
    let mut success = vec![
        RequestOp::new_put(FORMAT_KEY, ETCD_FORMAT.to_string().into(), 0),
        RequestOp::new_put(REVOCATIONS_KEY, revocations, 0),
    ];
    success.extend(
        OBSOLETE_TABLES
            .map(|table| RequestOp::new_prefix_deletion(&format!("{ENTRY_ROOT}{table}/"))),
    );
    if let Some(pair) = &cluster {
        success.push(RequestOp::new_put(CLUSTER_KEY, convert_value(pair)?, 0));
    }
    Ok(TxnRequest { compare, success, failure: Vec::new() })
}

/// Returns a revision at which every registered daemon supported `ETCD_FORMAT`.
async fn check_registrations(transport: &Transport) -> Result<i64, Error> {
    let mut request = RangeRequest {
        key: REGISTRATION_PREFIX.into(),
        range_end: get_prefix_end(REGISTRATION_PREFIX),
        limit: PAGE_KEY_COUNT,
        ..RangeRequest::default()
    };
    loop {
        let page = read_range(transport, request.clone()).await?;
        if request.revision == 0 {
            request.revision = page.header.revision;
        }
        let mut older_daemons = Vec::new();
        for pair in &page.kvs {
            if Version::from_registration(pair)?.has_older_format() {
                older_daemons.extend(parse_daemon_name(&pair.key));
            }
        }
        if !older_daemons.is_empty() {
            older_daemons.extend(page.more.then(|| "and possibly more".into()));
            return Err(Error::OlderDaemons(older_daemons.join(", ")));
        }
        match page.kvs.last() {
            Some(last) if page.more => request.key = format!("{}\0", last.key),
            _ => return Ok(request.revision),
        }
    }
}

async fn read_key(transport: &Transport, key: &str) -> Result<Option<KeyValue>, Error> {
    let request = RangeRequest { key: key.into(), ..RangeRequest::default() };
    Ok(read_range(transport, request).await?.kvs.pop())
}

async fn read_range(transport: &Transport, range: RangeRequest) -> Result<RangeResponse, Error> {
    let request = TxnRequest { success: vec![RequestOp::new_range(range)], ..Default::default() };
    let response = transport.call_unchecked(request).await?.responses.pop();
    response
        .and_then(|it| it.range)
        .ok_or_else(|| Error::Unavailable("a read has no result".into()))
}
