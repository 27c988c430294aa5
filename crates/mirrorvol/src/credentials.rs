//! `mirrorvol credentials`: a cluster's certificate authority and the credentials that it issues.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Write, stdout},
    os::unix::fs::OpenOptionsExt,
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use mirrorvol_core::id::Name;
use mirrorvol_wire::{
    Role,
    credentials::{CredentialsError, CredentialsTree, DEFAULT_VALIDITY},
};

use crate::cli::{
    GlobalOptions,
    authority_rotation::{RotateOptions, rotate_authority},
    parse_duration,
    revocation::{RevokeOptions, parse_role_and_name, revoke_credentials},
};

pub const DEFAULT_OPERATOR: &str = "admin";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a new cluster's authority, and credentials for its processes and the operator `admin`
    Create {
        /// Where to write the credentials tree
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        subjects: Subjects,
    },
    /// Issue more credentials from an existing authority
    Issue {
        /// The directory that `credentials create` wrote
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        subjects: Subjects,
    },
    /// Replace keys, certificates and tokens. Running daemons load the new files within seconds
    Renew {
        /// The directory that `credentials create` wrote
        #[arg(long)]
        dir: PathBuf,
        /// Whose credentials to replace. The default is all that are not revoked
        #[arg(value_name = "ROLE/NAME", value_parser = parse_role_and_name)]
        subjects: Vec<(Role, Name)>,
        #[command(flatten)]
        validity: Validity,
    },
    /// Make the cluster refuse certificates and tokens, and close their open connections
    Revoke {
        /// The directory that `credentials create` wrote
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        options: RevokeOptions,
    },
    /// Replace the authority's key without a stop, one step for each call
    RotateAuthority {
        /// The directory that `credentials create` wrote
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        options: RotateOptions,
        #[command(flatten)]
        validity: Validity,
    },
}

#[derive(clap::Args)]
pub struct Validity {
    /// How long the certificates and tokens are valid [default: 730d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    valid_for: Option<Duration>,
}

impl Validity {
    fn get_duration(&self) -> Duration {
        self.valid_for.unwrap_or(DEFAULT_VALIDITY)
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "Each option takes one or more NAME or NAME=HOST[,HOST...] values. HOST is a \
    DNS name or IP address at which others reach the process. etcd members need theirs; so do \
    controllers that browsers use, and gateways that serve NBD over TLS."
)]
pub struct Subjects {
    /// Storage nodes
    #[arg(long, num_args = 1.., value_name = "NAME", value_parser = parse_subject)]
    node: Vec<Subject>,
    /// Gateways
    #[arg(long, num_args = 1.., value_name = "NAME[=HOSTS]", value_parser = parse_subject)]
    gateway: Vec<Subject>,
    /// Controllers
    #[arg(long, num_args = 1.., value_name = "NAME[=HOSTS]", value_parser = parse_subject)]
    controller: Vec<Subject>,
    /// etcd members
    #[arg(long, num_args = 1.., value_name = "NAME=HOSTS", value_parser = parse_subject)]
    etcd: Vec<Subject>,
    /// Users of the CLI and the HTTP API
    #[arg(long, num_args = 1.., value_name = "NAME", value_parser = parse_subject)]
    operator: Vec<Subject>,
    /// Users who may only query: dashboards and the web page
    #[arg(long, num_args = 1.., value_name = "NAME", value_parser = parse_subject)]
    viewer: Vec<Subject>,
    /// NBD clients that connect over TLS
    #[arg(long, num_args = 1.., value_name = "NAME", value_parser = parse_subject)]
    nbd_client: Vec<Subject>,
    #[command(flatten)]
    validity: Validity,
}

#[derive(Clone)]
pub struct Subject {
    pub name: Name,
    pub hosts: Vec<String>,
}

fn parse_subject(text: &str) -> Result<Subject> {
    let (name, hosts) = text.split_once('=').unwrap_or((text, ""));
    let hosts: Vec<_> = hosts.split_terminator(',').map(String::from).collect();
    Ok(Subject { name: name.parse()?, hosts })
}

impl Subjects {
    fn into_list(self) -> Result<Vec<(Role, Subject)>> {
        if let Some(Subject { name, .. }) = self.etcd.iter().find(|etcd| etcd.hosts.is_empty()) {
            anyhow::bail!("etcd verifies its peers' addresses: use --etcd {name}=HOST");
        }
        let groups = [
            (Role::Node, self.node),
            (Role::Gateway, self.gateway),
            (Role::Controller, self.controller),
            (Role::Etcd, self.etcd),
            (Role::Operator, self.operator),
            (Role::Viewer, self.viewer),
            (Role::NbdClient, self.nbd_client),
        ];
        let pair_with_role =
            |(role, group): (Role, Vec<_>)| group.into_iter().map(move |s| (role, s));
        Ok(groups.into_iter().flat_map(pair_with_role).collect())
    }
}

pub async fn run_command(global: GlobalOptions, command: Command) -> Result<()> {
    let (Command::Create { dir, .. }
    | Command::Issue { dir, .. }
    | Command::Renew { dir, .. }
    | Command::Revoke { dir, .. }
    | Command::RotateAuthority { dir, .. }) = &command;
    let (root, dir) = (path::absolute(dir)?, dir.display().to_string());
    let existing_ancestor = root.ancestors().find(|path| path.exists()).unwrap_or(&root);
    let is_revocation = matches!(command, Command::Revoke { .. });
    let _tree_lock = match command {
        Command::Create { .. } => None,
        _ => Some(lock_tree(&root)?),
    };
    let directories = match command {
        Command::Create { subjects, .. } => {
            let validity = subjects.validity.get_duration();
            create_tree(&root, subjects.into_list()?, validity)?
        }
        Command::Issue { subjects, .. } => {
            let (validity, subjects) = (subjects.validity.get_duration(), subjects.into_list()?);
            ensure!(!subjects.is_empty(), "nothing to issue: add an option such as --node NAME");
            issue_credentials(&CredentialsTree::open(&root)?, &subjects, validity)?
        }
        Command::Renew { subjects, validity, .. } => {
            renew_credentials(&CredentialsTree::open(&root)?, subjects, validity.get_duration())?
        }
        Command::Revoke { options, .. } => {
            revoke_credentials(global, &CredentialsTree::open(&root)?, options).await?
        }
        Command::RotateAuthority { options, validity, .. } => {
            let mut tree = CredentialsTree::open(&root)?;
            return rotate_authority(global, &mut tree, options, validity.get_duration()).await;
        }
    };
    let count = directories.len();
    sync_tree(&root, directories, existing_ancestor)?;
    if !is_revocation {
        writeln!(
            stdout(),
            "Issued {count} credentials directories as {dir}/ROLE/NAME. Copy each one to its \
             machine, and keep {dir}/authority secret."
        )?;
    }
    Ok(())
}

/// Returns the command line that runs `mirrorvol credentials` with `arguments` on `tree`.
pub fn format_command(tree: &CredentialsTree, arguments: &str) -> String {
    let root = tree.get_root().to_string_lossy();
    let root = shlex::try_quote(&root).unwrap_or("DIR".into());
    format!("mirrorvol credentials {arguments} --dir {root}")
}

/// Makes `directories` and the authority of the tree at `root` durable.
pub fn sync_tree(
    root: &Path,
    mut directories: Vec<PathBuf>,
    existing_ancestor: &Path,
) -> Result<()> {
    // A lost key of the authority can no longer sign for a cluster that trusts it.
    directories.push(CredentialsTree::open(root)?.get_authority_directory());
    for path in list_paths_to_sync(&directories, existing_ancestor)? {
        let result = File::open(&path).and_then(|file| file.sync_all());
        result.with_context(|| format!("cannot sync {path:?}"))?;
    }
    Ok(())
}

/// Waits for other commands on the tree, since each copies a revocation list that it has read earlier.
fn lock_tree(root: &Path) -> Result<File> {
    let path = CredentialsTree::open(root)?.get_authority_directory().join("lock");
    let file = File::options().append(true).create(true).mode(0o600).open(&path);
    let result = file.and_then(|file| file.lock().map(|()| file));
    result.with_context(|| format!("cannot lock {path:?}"))
}

fn renew_credentials(
    tree: &CredentialsTree,
    mut subjects: Vec<(Role, Name)>,
    validity: Duration,
) -> Result<Vec<PathBuf>> {
    if subjects.is_empty() {
        subjects = tree.list_valid_subjects()?;
    }
    let renew = |(role, name): &(Role, Name)| {
        tree.renew_credentials(*role, name, validity)
            .with_context(|| format!("stopped at {role}/{name}"))
    };
    subjects.iter().map(renew).collect()
}

/// Returns `directories`, their files, and their ancestors up to `existing_ancestor`.
fn list_paths_to_sync(
    directories: &[PathBuf],
    existing_ancestor: &Path,
) -> io::Result<BTreeSet<PathBuf>> {
    let mut paths = BTreeSet::new();
    for directory in directories {
        for entry in directory.read_dir()? {
            let file = entry?.path();
            let ancestors = file.ancestors().take_while(|it| it.starts_with(existing_ancestor));
            paths.extend(ancestors.map(Path::to_owned));
        }
    }
    Ok(paths)
}

/// Returns the credentials directories.
pub fn create_tree(
    root: &Path,
    mut subjects: Vec<(Role, Subject)>,
    validity: Duration,
) -> Result<Vec<PathBuf>> {
    let name: Name = DEFAULT_OPERATOR.parse()?;
    if !subjects.iter().any(|(role, subject)| *role == Role::Operator && subject.name == name) {
        subjects.push((Role::Operator, Subject { name, hosts: Vec::new() }));
    }
    issue_credentials(&CredentialsTree::create(root)?, &subjects, validity)
}

fn issue_credentials(
    tree: &CredentialsTree,
    subjects: &[(Role, Subject)],
    validity: Duration,
) -> Result<Vec<PathBuf>> {
    let issue = |(role, Subject { name, hosts }): &(Role, Subject)| {
        let result = match tree.issue_credentials(*role, name, hosts, validity) {
            Err(CredentialsError::AlreadyExists { .. }) => Err(anyhow!(
                "it has credentials already; for a machine that replaces it, run `{}`",
                format_command(tree, &format!("renew {role}/{name}"))
            )),
            result => result.map_err(Into::into),
        };
        result.with_context(|| {
            format!("stopped at {role} {name} (`mirrorvol credentials issue` can add the rest)")
        })
    };
    subjects.iter().map(issue).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_new_file_and_each_directory_with_a_new_entry_is_synced() {
        let parent = tempfile::tempdir().unwrap();
        let directories =
            create_tree(&parent.path().join("tree"), Vec::new(), DEFAULT_VALIDITY).unwrap();
        let paths = list_paths_to_sync(&directories, parent.path()).unwrap();
        let actual: Vec<_> = paths.iter().map(|it| it.strip_prefix(&parent).unwrap()).collect();
        let files = ["", "api-token", "ca-cert.pem", "cert.pem", "key.pem"];
        let expected = ["", "tree", "tree/operator"].map(PathBuf::from).into_iter();
        let expected = expected.chain(files.map(|it| Path::new("tree/operator/admin").join(it)));
        assert_eq!(actual, expected.collect::<Vec<_>>());
    }
}
