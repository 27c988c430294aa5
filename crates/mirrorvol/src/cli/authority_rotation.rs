//! `mirrorvol credentials rotate-authority`, which starts a step only once the cluster has loaded the
//! files of the previous one.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use mirrorvol_api::{CertificateUsage, ServerCertificate, routes};
use mirrorvol_wire::{
    Credentials, Role,
    credentials::{CA_CERTIFICATE_FILE, CredentialsTree, RotationStep},
};

use super::{
    GlobalOptions, client::ApiClient, cluster_file::ClusterFile, format::print_line,
    revocation::renew_list_signature,
};
use crate::credentials::format_command;

const MAX_LISTED_OBSTACLES: usize = 20;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Action {
    /// Create the new authority, and add it to every directory's trust bundle
    Start,
    /// Check that the cluster has loaded the last step's files, and take the next step
    Continue,
}

#[derive(clap::Args)]
pub struct RotateOptions {
    action: Action,
    /// Take the next step although the check fails. That locks out whatever it names, until that has
    /// the new files
    #[arg(long)]
    force: bool,
}

pub async fn rotate_authority(
    global: GlobalOptions,
    tree: &mut CredentialsTree,
    options: RotateOptions,
    validity: Duration,
) -> Result<()> {
    let continue_command = format_command(tree, "rotate-authority continue");
    match (options.action, tree.get_rotation().map(|rotation| rotation.step)) {
        (Action::Start, None) => {}
        (Action::Start, Some(_)) => bail!("a rotation is in progress: run `{continue_command}`"),
        (Action::Continue, None) => {
            let start_command = format_command(tree, "rotate-authority start");
            bail!("no rotation is in progress: run `{start_command}`")
        }
        (Action::Continue, Some(step)) => {
            // The command that started `step` may have been interrupted.
            tree.apply_rotation_step(validity)?;
            let cluster_file = ClusterFile::load(global.cluster.as_deref())?;
            let api = ApiClient::new(&cluster_file)?;
            if !options.force {
                let own_credentials = Credentials::load(&cluster_file.credentials_dir)?;
                let usage = api.fetch_value(routes::GET_CERTIFICATES, &[]).await?;
                check_obstacles(step, &list_obstacles(tree, step, &own_credentials, &usage)?)?;
            }
            renew_list_signature(&api, tree).await?;
        }
    }
    tree.advance_rotation()?;
    let Some(step) = tree.get_rotation().map(|rotation| rotation.step) else {
        return print_line(&format!(
            "The rotation is complete. The authority is \"{}\": back up the tree, and destroy its \
             earlier copies.",
            tree.get_authority().get_name()
        ));
    };
    let result = tree.apply_rotation_step(validity);
    result.with_context(|| format!("the step is incomplete: run `{continue_command}`"))?;
    print_line(&format!("{} Then run `{continue_command}`.", describe_step(step)))
}

fn format_step(step: RotationStep) -> String {
    format!("{} of {} ({})", step as usize + 1, RotationStep::ALL.len(), step.as_str())
}

fn describe_step(step: RotationStep) -> String {
    let instructions = match step {
        RotationStep::Trust => {
            "every directory trusts the old and the new authority. Copy each directory to its \
             machine, and restart one etcd member at a time."
        }
        RotationStep::Reissue => {
            "all but the gateways have credentials of the new authority. Copy each directory to its \
             machine, and restart or migrate each guest that uses NBD over TLS."
        }
        RotationStep::ReissueGateways => {
            "the gateways have certificates of the new authority. Copy their directories to their \
             machines."
        }
        RotationStep::Retire => {
            "no directory trusts the old authority, and its key is deleted. Copy each directory to \
             its machine, and restart one etcd member at a time."
        }
    };
    format!("Step {}: {instructions}", format_step(step))
}

fn check_obstacles(step: RotationStep, obstacles: &[String]) -> Result<()> {
    let mut lines: Vec<_> = obstacles.iter().take(MAX_LISTED_OBSTACLES).cloned().collect();
    let omitted_count = obstacles.len() - lines.len();
    lines.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
    ensure!(
        obstacles.is_empty(),
        "step {} is not complete, so the next one has not started:\n  {}\nDaemons load new files \
         within 5 s. Repeat the command afterwards, or add --force to lock these out",
        format_step(step),
        lines.join("\n  ")
    );
    Ok(())
}

/// Returns one line for each process that has not loaded the tree's present files.
fn list_obstacles(
    tree: &CredentialsTree,
    step: RotationStep,
    own_credentials: &Credentials,
    usage: &CertificateUsage,
) -> Result<Vec<String>> {
    let (own_role, own_certificate) =
        (own_credentials.get_identity().role, own_credentials.get_certificate());
    let own_certificate = ServerCertificate {
        serial: own_certificate.serial.to_string(),
        issuer: own_certificate.issuer.0,
        trusted_authorities: (own_credentials.list_trusted_authorities().into_iter())
            .map(|name| name.0)
            .collect(),
    };
    let own_name = format!("this command's directory {:?}", own_credentials.get_directory());
    let mut obstacles = Vec::from_iter(find_obstacle(tree, own_role, &own_name, &own_certificate));
    for member in &usage.etcd_members {
        let name = format!("the etcd member {}", member.name);
        obstacles.extend(match &member.certificate {
            Some(certificate) => find_obstacle(tree, Role::Etcd, &name, certificate),
            None => Some(format!("{name} completes no handshake with the controller: start it")),
        });
    }
    for daemon in &usage.daemons {
        let role = daemon.name.split('/').next().unwrap_or_default().parse()?;
        let certificate = daemon.certificate.as_ref();
        obstacles.extend(certificate.and_then(|it| find_obstacle(tree, role, &daemon.name, it)));
    }
    let running: BTreeSet<_> = usage.daemons.iter().map(|daemon| &daemon.name).collect();
    // A revoked client is locked out already.
    let revoked_list = tree.read_revocation_list()?;
    let mut settled_serials: BTreeSet<_> =
        revoked_list.get_serials().iter().map(ToString::to_string).collect();
    for (role, name) in tree.list_valid_subjects()? {
        settled_serials.insert(tree.read_certificate(role, &name)?.serial.to_string());
        let subject = format!("{role}/{name}");
        // It may be running without a connection to etcd.
        if matches!(role, Role::Node | Role::Gateway | Role::Controller)
            && !running.contains(&subject)
        {
            obstacles.push(format!(
                "{subject} is not registered in etcd: start it, or if it is no longer used, run \
                 `{}`",
                format_command(tree, &format!("revoke {subject} --yes"))
            ));
        }
    }
    if step.has_reissued(Role::NbdClient) && step < RotationStep::Retire {
        let outdated = usage.clients.iter().filter(|it| !settled_serials.contains(&it.serial));
        obstacles.extend(
            outdated.map(|it| format!("{} with a replaced certificate: {}", it.usage, it.remedy)),
        );
    }
    Ok(obstacles)
}

fn find_obstacle(
    tree: &CredentialsTree,
    role: Role,
    name: &str,
    certificate: &ServerCertificate,
) -> Option<String> {
    let authorities = tree.list_trusted_authorities();
    let expected: BTreeSet<_> = authorities.iter().map(|it| &it.get_name().0).collect();
    let actual: BTreeSet<_> = certificate.trusted_authorities.iter().collect();
    let restart = if role == Role::Etcd { ", and restart it" } else { "" };
    let remedy = format!("install its {CA_CERTIFICATE_FILE}{restart}");
    if let Some(missing) = expected.difference(&actual).next() {
        Some(format!("{name} does not trust \"{missing}\": {remedy}"))
    } else if let Some(retired) = actual.difference(&expected).next() {
        Some(format!("{name} still trusts \"{retired}\": {remedy}"))
    } else {
        let issuer = &certificate.issuer;
        (*issuer != tree.get_issuer(role).get_name().0)
            .then(|| format!("{name} has a certificate of \"{issuer}\": install its new files"))
    }
}
