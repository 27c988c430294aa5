//! The NBD connection of an import or an export.
//!
//! On a Unix socket it opens the volume by name. Over TCP it needs an attachment, which it ends again.
//! Either way the export starts with the volume's id, which no other volume or cluster has.

use std::{sync::OnceLock, time::Duration};

use anyhow::{Context as _, Result, bail};
use clap::Args;
use mirrorvol_api::{ApiError, AttachVolume, DetachVolume, ErrorCode, Protocol, routes};
use mirrorvol_bench::client::{Address, Client, NbdUri};
use mirrorvol_core::id::{AttachmentId, Name};
use mirrorvol_wire::{Credentials, credentials::generate_random_bytes};
use tokio::time::timeout;

use super::{Context, attachment::create_attachment, volume_or_snapshot::VolumeOrSnapshot};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct GatewayOptions {
    /// Transfer over TCP through this gateway, with the operator's certificate [default: the Unix
    /// socket of a gateway of the local cluster]
    #[arg(long, env = "MIRRORVOL_GATEWAY")]
    gateway: Option<Name>,
    /// Another address of --gateway, such as nbds://HOST:PORT, or any gateway's shared Unix socket
    #[arg(long, env = "MIRRORVOL_GATEWAY_URI", value_name = "URI")]
    gateway_uri: Option<NbdUri>,
}

impl GatewayOptions {
    pub fn prepare_connection(
        self,
        context: &Context,
        name: VolumeOrSnapshot,
    ) -> Result<GatewayConnection> {
        let sockets = context.cluster_file.list_gateway_sockets();
        let addresses = match (self.gateway_uri, &self.gateway) {
            (Some(uri), _) => vec![uri.address],
            (None, Some(_)) => Vec::new(),
            (None, None) => sockets.map(|socket| Address::Unix(socket.into())).collect(),
        };
        let credentials_dir = match addresses.first() {
            Some(Address::Unix(_) | Address::Tcp(_)) => None,
            Some(Address::Tls { credentials_dir: Some(directory), .. }) => Some(directory),
            _ => Some(&context.cluster_file.credentials_dir),
        };
        let credentials =
            credentials_dir.map(|directory| Credentials::load(directory)).transpose()?;
        let certificate = credentials.map(|it| it.get_identity().name.clone());
        let attachment = match addresses.first() {
            Some(Address::Unix(_)) => None,
            _ => Some(AttachVolume {
                gateway: self.gateway.context(
                    "a transfer over TCP needs an attachment: pass a gateway's name as --gateway",
                )?,
                protocol: Protocol::NbdTcp,
                is_read_only: false,
                is_migration: false,
                owner_uid: None,
                certificate,
                id: Some(AttachmentId(u64::from_le_bytes(generate_random_bytes())).to_string()),
            }),
        };
        Ok(GatewayConnection { name, addresses, attachment, client: OnceLock::new() })
    }
}

/// Outlives an interrupted transfer, so that its attachment can be ended.
pub struct GatewayConnection {
    name: VolumeOrSnapshot,
    /// They are tried in order. Without any, the attachment's address applies.
    addresses: Vec<Address>,
    /// For TCP. Its id is chosen here, so an interrupted request leaves no unknown attachment.
    attachment: Option<AttachVolume>,
    client: OnceLock<Client>,
}

impl GatewayConnection {
    pub async fn open_volume(&self, context: &Context, volume_id: &str) -> Result<&Client> {
        let (mut addresses, mut export) = (self.addresses.clone(), self.name.to_string());
        if let Some(request) = &self.attachment {
            let uri = create_attachment(context, &self.name, request).await?.uri;
            let uri: NbdUri = uri.context("the controller returned no URI")?.parse()?;
            addresses.extend(addresses.is_empty().then_some(uri.address));
            export = uri.export;
        }
        let mut causes = String::new();
        for mut address in addresses {
            if let Address::Tls { credentials_dir, .. } = &mut address {
                credentials_dir.get_or_insert(context.cluster_file.credentials_dir.clone());
            }
            let uri = &NbdUri { address, export: format!("{volume_id}:{export}") };
            match timeout(CONNECT_TIMEOUT, Client::connect(uri, Duration::ZERO)).await {
                Ok(Ok(client)) => return Ok(self.client.get_or_init(|| client)),
                Ok(Err(error)) => causes += &format!("\n  {uri}: {error}"),
                Err(_) => causes += &format!("\n  {uri}: no answer within {CONNECT_TIMEOUT:?}"),
            }
        }
        bail!("no gateway attached the volume:{causes}\nStart a gateway, or pass --gateway.")
    }

    /// Closes the connection, and ends the attachment of a TCP one.
    pub async fn close_volume(&self, context: &Context) -> Result<()> {
        if let Some(client) = self.client.get() {
            timeout(DISCONNECT_TIMEOUT, client.disconnect()).await.ok();
            client.abort_connection();
        }
        let Some(AttachVolume { id: Some(id), .. }) = &self.attachment else { return Ok(()) };
        let (api, request) = (&context.api, &DetachVolume { attachment: Some(id.clone()) });
        let result = match &self.name {
            VolumeOrSnapshot::Volume(name) => {
                api.call_route(routes::DETACH_VOLUME, &[name], request).await.map(drop)
            }
            VolumeOrSnapshot::Snapshot(name) => {
                let names = [&name.volume, &name.snapshot];
                api.call_route(routes::DETACH_SNAPSHOT, &names, request).await.map(drop)
            }
        };
        let error = result.as_ref().err().and_then(|error| error.downcast_ref());
        // A caller who may not detach was not allowed to attach either.
        if let Some(ApiError { code: ErrorCode::NotFound | ErrorCode::Forbidden, .. }) = error {
            return Ok(());
        }
        result.with_context(|| {
            format!("run `mirrorvol volume detach {} --attachment {id}`", self.name)
        })
    }
}
