//! A credentials tree: `authority/`, and one `ROLE/NAME/` directory per process or person.

use std::{
    collections::BTreeSet,
    fs::File,
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use mirrorvol_core::id::Name;

use super::{
    Authority, CredentialsError, REVOCATION_FILE, RevocationList, Role, Serial,
    certificate::read_certificate,
    files::{create_files, read_optional_file, replace_files},
};

const AUTHORITY_DIRECTORY: &str = "authority";
/// Has one line `ROLE/NAME SERIAL` per issue, so that replaced or deleted credentials can be revoked.
const ISSUE_LOG_FILE: &str = "issued.txt";
/// These read the revocation list from their directories. The daemons get it from etcd.
const REVOCATION_FILE_ROLES: [Role; 3] = [Role::Etcd, Role::Operator, Role::Viewer];

pub struct CredentialsTree {
    root: PathBuf,
    authority: Authority,
}

impl CredentialsTree {
    /// Creates a new cluster's authority.
    pub fn create(root: &Path) -> Result<Self, CredentialsError> {
        let tree = Self { root: root.into(), authority: Authority::generate()? };
        tree.authority.save(&tree.get_authority_directory())?;
        Ok(tree)
    }

    pub fn open(root: &Path) -> Result<Self, CredentialsError> {
        Ok(Self { root: root.into(), authority: Authority::load(&root.join(AUTHORITY_DIRECTORY))? })
    }

    pub fn get_authority(&self) -> &Authority {
        &self.authority
    }

    pub fn get_authority_directory(&self) -> PathBuf {
        self.root.join(AUTHORITY_DIRECTORY)
    }

    pub fn get_directory(root: &Path, role: Role, name: &str) -> PathBuf {
        root.join(role.as_str()).join(name)
    }

    /// Writes a new directory, and returns its path.
    pub fn issue_credentials(
        &self,
        role: Role,
        name: &Name,
        hosts: &[String],
        validity: Duration,
    ) -> Result<PathBuf, CredentialsError> {
        let directory = Self::get_directory(&self.root, role, name.as_str());
        create_files(&directory, &self.authority.build_credentials(role, name, hosts, validity)?)?;
        self.complete_issue(role, name, directory)
    }

    /// Replaces a directory's key, certificate and token, and returns its path. The earlier ones
    /// stay valid until they expire or are revoked.
    pub fn renew_credentials(
        &self,
        role: Role,
        name: &Name,
        validity: Duration,
    ) -> Result<PathBuf, CredentialsError> {
        let directory = Self::get_directory(&self.root, role, name.as_str());
        let (serial, hosts) = read_certificate(&directory)?;
        // Version 0.1.0 kept no log.
        self.log_issue(role, name, &serial)?;
        replace_files(
            &directory,
            &self.authority.build_credentials(role, name, &hosts, validity)?,
        )?;
        self.complete_issue(role, name, directory)
    }

    fn complete_issue(
        &self,
        role: Role,
        name: &Name,
        directory: PathBuf,
    ) -> Result<PathBuf, CredentialsError> {
        self.log_issue(role, name, &read_certificate(&directory)?.0)?;
        let list = self.read_revocation_list()?;
        // etcd needs the file even if nothing is revoked.
        if role == Role::Etcd
            || (REVOCATION_FILE_ROLES.contains(&role) && !list.get_serials().is_empty())
        {
            replace_files(&directory, &[(REVOCATION_FILE, list.get_der())])?;
        }
        Ok(directory)
    }

    fn log_issue(&self, role: Role, name: &Name, serial: &Serial) -> Result<(), CredentialsError> {
        let path = self.get_authority_directory().join(ISSUE_LOG_FILE);
        let file = File::options().append(true).create(true).mode(0o600).open(&path);
        file.and_then(|mut file| file.write_all(format!("{role}/{name} {serial}\n").as_bytes()))
            .map_err(|cause| CredentialsError::Write { path, cause })
    }

    /// Returns the role and the name of each directory.
    pub fn list_subjects(&self) -> Vec<(Role, Name)> {
        let list_role = |role: Role| {
            let entries = self.root.join(role.as_str()).read_dir().into_iter().flatten().flatten();
            entries.filter_map(move |entry| Some((role, entry.file_name().to_str()?.parse().ok()?)))
        };
        Role::ALL.into_iter().flat_map(list_role).collect()
    }

    /// Returns the serial number of the credentials that the tree holds now.
    pub fn read_serial(&self, role: Role, name: &Name) -> Result<Serial, CredentialsError> {
        Ok(read_certificate(&Self::get_directory(&self.root, role, name.as_str()))?.0)
    }

    /// Returns the serial number of every issue to this subject. There is at least one.
    pub fn list_serials(
        &self,
        role: Role,
        name: &Name,
    ) -> Result<BTreeSet<Serial>, CredentialsError> {
        let log = self.read_authority_file(ISSUE_LOG_FILE)?.unwrap_or_default();
        let (log, prefix) = (String::from_utf8_lossy(&log), format!("{role}/{name} "));
        let logged = log.lines().filter_map(|line| Serial::from_hex(line.strip_prefix(&prefix)?));
        let serials: BTreeSet<_> = logged.chain(self.read_serial(role, name).ok()).collect();
        if serials.is_empty() {
            return Err(CredentialsError::NotIssued { role, name: name.clone() });
        }
        Ok(serials)
    }

    pub fn read_revocation_list(&self) -> Result<RevocationList, CredentialsError> {
        match self.read_authority_file(REVOCATION_FILE)? {
            Some(der) => self.authority.verify_revocation_list(der),
            None => self.authority.sign_revocation_list(&BTreeSet::new()),
        }
    }

    /// Writes `list` to the directories of the authority and of `REVOCATION_FILE_ROLES`, and returns those.
    pub fn save_revocation_list(
        &self,
        list: &RevocationList,
    ) -> Result<Vec<PathBuf>, CredentialsError> {
        let subjects = self
            .list_subjects()
            .into_iter()
            .filter(|(role, _)| REVOCATION_FILE_ROLES.contains(role));
        let directories =
            subjects.map(|(role, name)| Self::get_directory(&self.root, role, name.as_str()));
        let save_list = |directory: PathBuf| {
            replace_files(&directory, &[(REVOCATION_FILE, list.get_der())]).map(|()| directory)
        };
        directories.chain([self.get_authority_directory()]).map(save_list).collect()
    }

    fn read_authority_file(&self, name: &str) -> Result<Option<Vec<u8>>, CredentialsError> {
        read_optional_file(&self.get_authority_directory().join(name))
    }
}
