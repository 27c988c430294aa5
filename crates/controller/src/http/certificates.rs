//! The certificates and trust bundles that are in use, which a revocation or a rotation must respect.

use std::{collections::BTreeSet, sync::Arc};

use axum::{Json, extract::State};
use mirrorvol_api::{
    CertificateUsage, ClientCertificate, ServerCertificate, ServerUsage, routes::GET_CERTIFICATES,
};
use mirrorvol_core::{
    attachment::{Principal, UNKNOWN_SERIAL},
    record::VolumeRecord,
};
use mirrorvol_metadata::GatewayRegistration;
use mirrorvol_wire::credentials::{AuthorityName, CertificateSummary};
use utoipa_axum::routes;

use super::{ApiRouter, Reply};
use crate::{context::Context, failure::Failure};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_certificates))
}

/// Returns the certificates of the running daemons, the etcd members and the NBD clients.
#[utoipa::path(get, path = GET_CERTIFICATES.path, responses((status = OK, body = CertificateUsage)))]
async fn get_certificates(State(context): State<Arc<Context>>) -> Reply<CertificateUsage> {
    Ok(Json(CertificateUsage {
        daemons: list_daemons(&context).await?,
        etcd_members: list_etcd_members(&context).await,
        clients: list_clients(&context).await?,
    }))
}

fn describe_certificate(
    CertificateSummary { serial, issuer, .. }: CertificateSummary,
    trusted_authorities: BTreeSet<AuthorityName>,
) -> ServerCertificate {
    let trusted_authorities = trusted_authorities.into_iter().map(|name| name.0).collect();
    ServerCertificate { serial: serial.to_string(), issuer: issuer.0, trusted_authorities }
}

pub async fn list_daemons(context: &Context) -> Result<Vec<ServerUsage>, Failure> {
    let daemons = context.metadata.list_daemon_certificates().await?.into_iter();
    let usages = daemons.map(|daemon| ServerUsage {
        name: daemon.subject,
        certificate: Some(describe_certificate(daemon.certificate, daemon.trusted_authorities)),
    });
    Ok(usages.collect())
}

pub async fn list_etcd_members(context: &Context) -> Vec<ServerUsage> {
    let members = context.metadata.probe_member_certificates().await.into_iter();
    let usages = members.map(|(name, result)| ServerUsage {
        name,
        certificate: result.map(|(summary, trusted)| describe_certificate(summary, trusted)),
    });
    usages.collect()
}

/// Includes attached clients without a connection: QEMU reconnects with the certificate that it
/// started with.
pub async fn list_clients(context: &Context) -> Result<Vec<ClientCertificate>, Failure> {
    let mut clients = Vec::new();
    for stored in context.metadata.list_entries::<GatewayRegistration>().await? {
        let GatewayRegistration { name, client_certificates, .. } = stored.value;
        clients.extend(client_certificates.iter().map(|(serial, subject)| ClientCertificate {
            serial: serial.to_string(),
            client_name: None,
            usage: format!("{subject} is connected to {name}"),
            remedy: "install its renewed credentials and restart or migrate its guests".into(),
        }));
    }
    for stored in context.metadata.list_entries::<VolumeRecord>().await? {
        let VolumeRecord { name, attachments, .. } = stored.value;
        for attachment in attachments.iter_all() {
            clients.extend(attachment.certificate_serials.iter().map(|serial| ClientCertificate {
                serial: serial.clone(),
                client_name: match &attachment.principal {
                    Principal::Certificate { name: Some(name) } if serial == UNKNOWN_SERIAL => {
                        Some(name.to_string())
                    }
                    _ => None,
                },
                usage: match serial == UNKNOWN_SERIAL {
                    true => {
                        format!("{attachment} has not connected since a rebuild, and may do so")
                    }
                    false => format!("{attachment} may reconnect"),
                },
                remedy: format!(
                    "restart or migrate that guest with its renewed credentials, run `mirrorvol \
                     volume detach {name} --attachment {}` if it has exited",
                    attachment.id
                ),
            }));
        }
    }
    Ok(clients)
}
