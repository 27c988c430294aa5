//! `mirrorvol credentials`: a cluster's certificate authority and the credentials that it issues.
//!
//! A credentials tree holds `authority/` and one `ROLE/NAME/` directory per process or person.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Write, stdout},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use mirrorvol_core::id::Name;
use mirrorvol_wire::{Authority, Role};

const AUTHORITY_DIRECTORY: &str = "authority";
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
    /// NBD clients that connect over TLS
    #[arg(long, num_args = 1.., value_name = "NAME", value_parser = parse_subject)]
    nbd_client: Vec<Subject>,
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
            (Role::NbdClient, self.nbd_client),
        ];
        let pair_with_role =
            |(role, group): (Role, Vec<_>)| group.into_iter().map(move |s| (role, s));
        Ok(groups.into_iter().flat_map(pair_with_role).collect())
    }
}

pub fn run_command(command: Command) -> Result<()> {
    let (Command::Create { dir, .. } | Command::Issue { dir, .. }) = &command;
    let tree = path::absolute(dir)?;
    let existing_ancestor = tree.ancestors().find(|path| path.exists()).unwrap_or(&tree);
    let (dir, directories) = match command {
        Command::Create { dir, subjects } => (dir, create_tree(&tree, subjects.into_list()?)?),
        Command::Issue { dir, subjects } => {
            let subjects = subjects.into_list()?;
            ensure!(!subjects.is_empty(), "nothing to issue: add an option such as --node NAME");
            let authority = Authority::load(&tree.join(AUTHORITY_DIRECTORY))?;
            (dir, issue_credentials(&authority, &tree, &subjects)?)
        }
    };
    let count = directories.len();
    // Nothing can replace the authority's key once its certificates are in use.
    let directories = [directories, vec![tree.join(AUTHORITY_DIRECTORY)]].concat();
    for path in list_paths_to_sync(&directories, existing_ancestor)? {
        let result = File::open(&path).and_then(|file| file.sync_all());
        result.with_context(|| format!("cannot sync {path:?}"))?;
    }
    Ok(writeln!(
        stdout(),
        "Issued {count} credentials directories as {0}/ROLE/NAME. Copy each one to its machine, \
         and keep {0}/{AUTHORITY_DIRECTORY} secret.",
        dir.display()
    )?)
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

pub fn get_credentials_dir(tree: &Path, role: Role, name: &str) -> PathBuf {
    tree.join(role.as_str()).join(name)
}

/// Returns the credentials directories.
pub fn create_tree(tree: &Path, mut subjects: Vec<(Role, Subject)>) -> Result<Vec<PathBuf>> {
    let name: Name = DEFAULT_OPERATOR.parse()?;
    if !subjects.iter().any(|(role, subject)| *role == Role::Operator && subject.name == name) {
        subjects.push((Role::Operator, Subject { name, hosts: Vec::new() }));
    }
    let authority = Authority::generate()?;
    authority.save(&tree.join(AUTHORITY_DIRECTORY))?;
    issue_credentials(&authority, tree, &subjects)
}

fn issue_credentials(
    authority: &Authority,
    tree: &Path,
    subjects: &[(Role, Subject)],
) -> Result<Vec<PathBuf>> {
    let issue = |(role, Subject { name, hosts }): &(Role, Subject)| {
        let directory = get_credentials_dir(tree, *role, name.as_str());
        authority.issue_credentials(*role, name, hosts, &directory).with_context(|| {
            format!("stopped at {role} {name} (`mirrorvol credentials issue` can add the rest)")
        })?;
        Ok(directory)
    };
    subjects.iter().map(issue).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_new_file_and_each_directory_with_a_new_entry_is_synced() {
        let parent = tempfile::tempdir().unwrap();
        let directories = create_tree(&parent.path().join("tree"), Vec::new()).unwrap();
        let paths = list_paths_to_sync(&directories, parent.path()).unwrap();
        let actual: Vec<_> = paths.iter().map(|it| it.strip_prefix(&parent).unwrap()).collect();
        let files = ["", "api-token", "ca-cert.pem", "cert.pem", "key.pem"];
        let expected = ["", "tree", "tree/operator"].map(PathBuf::from).into_iter();
        let expected = expected.chain(files.map(|it| Path::new("tree/operator/admin").join(it)));
        assert_eq!(actual, expected.collect::<Vec<_>>());
    }
}
