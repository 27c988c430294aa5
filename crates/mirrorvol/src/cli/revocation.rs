//! `mirrorvol credentials revoke`, which needs both the authority and a controller.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, Result, ensure};
use mirrorvol_api::{SetRevocations, routes};
use mirrorvol_core::id::Name;
use mirrorvol_wire::{
    Role,
    credentials::{CredentialsTree, REVOCATION_FILE, Serial},
};

use super::{
    GlobalOptions,
    client::ApiClient,
    cluster_file::ClusterFile,
    format::{format_count, print_line},
};

#[derive(clap::Args)]
pub struct RevokeOptions {
    /// Whose certificates and tokens to revoke, such as operator/alice
    #[arg(value_name = "ROLE/NAME", value_parser = parse_role_and_name)]
    subjects: Vec<(Role, Name)>,
    /// Revoke only what `credentials renew` has replaced. Without ROLE/NAME, for the whole tree
    #[arg(long)]
    replaced: bool,
    /// Revoke the certificate with this hexadecimal serial number. May be repeated
    #[arg(long, value_parser = parse_serial)]
    serial: Vec<Serial>,
    /// Revoke the API token that version 0.1.0 gave to all operators
    #[arg(long)]
    shared_token: bool,
    /// Also revoke certificates that running daemons use, or with --replaced, NBD clients. That
    /// disconnects them
    #[arg(long)]
    force: bool,
    /// Confirm. A revocation cannot be undone
    #[arg(long)]
    yes: bool,
}

pub fn parse_role_and_name(text: &str) -> Result<(Role, Name)> {
    let (role, name) = text.split_once('/').context("use ROLE/NAME, such as operator/admin")?;
    Ok((role.parse()?, name.parse()?))
}

fn parse_serial(text: &str) -> Result<Serial> {
    let serial = Serial::from_hex(text).filter(|_| (16..=40).contains(&text.len()));
    serial.context("use the digits that `openssl x509 -serial` prints")
}

/// Returns the directories that it has changed.
pub async fn revoke_credentials(
    global: GlobalOptions,
    tree: &CredentialsTree,
    options: RevokeOptions,
) -> Result<Vec<PathBuf>> {
    let serials = select_serials(tree, &options)?;
    let amount = format_count(serials.len(), "credential");
    ensure!(!serials.is_empty(), "nothing to revoke: name a ROLE/NAME, or renew before --replaced");
    ensure!(options.yes, "nothing was changed: add --yes to revoke {amount}");
    let api = ApiClient::new(&ClusterFile::load(global.cluster.as_deref())?)?;
    if options.replaced && !options.force {
        check_unknown_certificates(&api, tree, &serials).await?;
    }
    let directories =
        extend_revocations(&api, tree, serials, options.force, options.replaced).await?;
    print_line(&format!(
        "Revoked {amount}. etcd reads the list from a file: copy etcd/NAME/{REVOCATION_FILE} to each \
         member, and restart one member at a time to close its open connections. After revoking a \
         controller or a gateway, also give each operator and viewer ROLE/NAME/{REVOCATION_FILE}."
    ))?;
    Ok(directories)
}

/// Fails if an attached client whose serial a rebuild has lost may use one of `serials`. Only the tree
/// shows to whom each was issued.
async fn check_unknown_certificates(
    api: &ApiClient,
    tree: &CredentialsTree,
    serials: &BTreeSet<Serial>,
) -> Result<()> {
    let added_serials = serials - tree.read_revocation_list()?.get_serials();
    let subjects = tree.list_subjects();
    for client in api.fetch_value(routes::GET_CERTIFICATES, &[]).await?.clients {
        let is_client = |(role, name): &&(Role, Name)| {
            *role == Role::NbdClient && client.client_name.as_deref() == Some(name.as_str())
        };
        if let Some((role, name)) = subjects.iter().find(is_client) {
            ensure!(
                tree.list_serials(*role, name)?.is_disjoint(&added_serials),
                "{} with a certificate that this would revoke; {}, or add --force to lock it out",
                client.usage,
                client.remedy
            );
        }
    }
    Ok(())
}

/// Replaces the cluster's list if another authority than the tree's present one has signed it.
pub async fn renew_list_signature(api: &ApiClient, tree: &CredentialsTree) -> Result<()> {
    if let Some(der) = api.fetch_value(routes::GET_REVOCATIONS, &[]).await?.crl
        && let Ok(list) = tree.verify_revocation_list(der)
        && list.get_issuer() != tree.get_authority().get_name()
    {
        extend_revocations(api, tree, BTreeSet::new(), false, false).await?;
    }
    Ok(())
}

/// Adds `serials` to the lists of the cluster and the tree. Returns the directories that it has changed.
async fn extend_revocations(
    api: &ApiClient,
    tree: &CredentialsTree,
    mut serials: BTreeSet<Serial>,
    is_forced: bool,
    is_rotation: bool,
) -> Result<Vec<PathBuf>> {
    // Either the tree or the cluster may have been restored from an older copy.
    serials.extend(tree.read_revocation_list()?.get_serials().clone());
    if let Some(der) = api.fetch_value(routes::GET_REVOCATIONS, &[]).await?.crl {
        serials.extend(tree.verify_revocation_list(der)?.get_serials().clone());
    }
    let list = tree.get_authority().sign_revocation_list(&serials)?;
    let request = SetRevocations { crl: list.get_der().into(), is_forced, is_rotation };
    api.call_route(routes::SET_REVOCATIONS, &[], &request).await?;
    Ok(tree.save_revocation_list(&list)?)
}

fn select_serials(tree: &CredentialsTree, options: &RevokeOptions) -> Result<BTreeSet<Serial>> {
    let is_whole_tree = options.replaced && options.subjects.is_empty();
    let subjects = if is_whole_tree { tree.list_subjects() } else { options.subjects.clone() };
    let mut selected = BTreeSet::from_iter(options.serial.iter().cloned());
    selected.extend(options.shared_token.then(Serial::for_shared_token));
    for (role, name) in subjects {
        let mut serials = tree.list_serials(role, &name)?;
        if options.replaced {
            serials.remove(&tree.read_certificate(role, &name)?.serial);
        }
        selected.extend(serials);
    }
    Ok(selected)
}
