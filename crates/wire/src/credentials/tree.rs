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
    Authority, CA_CERTIFICATE_FILE, CertificateSummary, CredentialsError, REVOCATION_FILE,
    RevocationList, Role, Rotation, RotationStep, Serial,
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
    /// During a rotation, the old one until `RotationStep::Retire` has overwritten it.
    authority: Authority,
    rotation: Option<Rotation>,
}

impl CredentialsTree {
    /// Creates a new cluster's authority.
    pub fn create(root: &Path) -> Result<Self, CredentialsError> {
        let tree = Self { root: root.into(), authority: Authority::generate()?, rotation: None };
        tree.authority.save(&tree.get_authority_directory())?;
        Ok(tree)
    }

    pub fn open(root: &Path) -> Result<Self, CredentialsError> {
        let directory = root.join(AUTHORITY_DIRECTORY);
        let (authority, rotation) = (Authority::load(&directory)?, Rotation::load(&directory)?);
        Ok(Self { root: root.into(), authority, rotation })
    }

    /// Returns the authority that signs revocation lists and the operators' tokens.
    pub fn get_authority(&self) -> &Authority {
        self.get_issuer(Role::Operator)
    }

    /// Returns the authority that signs new credentials of `role`.
    pub fn get_issuer(&self, role: Role) -> &Authority {
        let rotation = self.rotation.as_ref().filter(|it| it.step.has_reissued(role));
        rotation.map_or(&self.authority, |rotation| &rotation.successor)
    }

    /// Returns the authorities that every directory must trust.
    pub fn list_trusted_authorities(&self) -> Vec<&Authority> {
        match &self.rotation {
            None => vec![&self.authority],
            Some(Rotation { step: RotationStep::Retire, successor }) => vec![successor],
            Some(Rotation { successor, .. }) => vec![&self.authority, successor],
        }
    }

    fn build_bundle_pem(&self) -> String {
        self.list_trusted_authorities().into_iter().map(Authority::get_certificate_pem).collect()
    }

    pub fn get_rotation(&self) -> Option<&Rotation> {
        self.rotation.as_ref()
    }

    /// Records the first or the next step of a rotation, or ends it after the last one.
    /// `apply_rotation_step` then changes the directories.
    pub fn advance_rotation(&mut self) -> Result<(), CredentialsError> {
        let directory = self.get_authority_directory();
        match &mut self.rotation {
            None => self.rotation = Some(Rotation::create(&directory, &self.authority)?),
            Some(rotation) => match rotation.step.get_next() {
                Some(step) => rotation.save_step(&directory, step)?,
                None => {
                    rotation.successor.overwrite(&directory)?;
                    Rotation::delete_files(&directory)?;
                    *self = Self::open(&self.root)?;
                }
            },
        }
        Ok(())
    }

    /// Writes whatever the directories lack for the rotation's present step. Revoked ones stay unchanged.
    pub fn apply_rotation_step(&self, validity: Duration) -> Result<(), CredentialsError> {
        let list = self.read_revocation_list()?;
        if list.get_issuer() != self.get_authority().get_name() {
            let list = self.get_authority().sign_revocation_list(list.get_serials())?;
            self.save_revocation_list(&list)?;
        }
        let bundle_pem = self.build_bundle_pem();
        for (role, name) in self.list_valid_subjects()? {
            let directory = Self::get_directory(&self.root, role, name.as_str());
            let stored_pem = read_optional_file(&directory.join(CA_CERTIFICATE_FILE))?;
            if self.read_certificate(role, &name)?.issuer != *self.get_issuer(role).get_name() {
                self.renew_credentials(role, &name, validity)?;
            } else if stored_pem.is_none_or(|pem| pem != bundle_pem.as_bytes()) {
                replace_files(&directory, &[(CA_CERTIFICATE_FILE, &bundle_pem)])?;
            }
        }
        match &self.rotation {
            Some(Rotation { step: RotationStep::Retire, successor }) => {
                successor.overwrite(&self.get_authority_directory())
            }
            _ => Ok(()),
        }
    }

    pub fn get_authority_directory(&self) -> PathBuf {
        self.root.join(AUTHORITY_DIRECTORY)
    }

    pub fn get_root(&self) -> &Path {
        &self.root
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
        let (issuer, bundle_pem) = (self.get_issuer(role), self.build_bundle_pem());
        create_files(
            &directory,
            &issuer.build_credentials(role, name, hosts, validity, bundle_pem)?,
        )?;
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
        let (certificate, hosts) = read_certificate(&directory)?;
        // Version 0.1.0 kept no log.
        self.log_issue(role, name, &certificate.serial)?;
        let (issuer, bundle_pem) = (self.get_issuer(role), self.build_bundle_pem());
        replace_files(
            &directory,
            &issuer.build_credentials(role, name, &hosts, validity, bundle_pem)?,
        )?;
        self.complete_issue(role, name, directory)
    }

    fn complete_issue(
        &self,
        role: Role,
        name: &Name,
        directory: PathBuf,
    ) -> Result<PathBuf, CredentialsError> {
        self.log_issue(role, name, &read_certificate(&directory)?.0.serial)?;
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

    /// Like `list_subjects`, without those whose present certificate is revoked.
    pub fn list_valid_subjects(&self) -> Result<Vec<(Role, Name)>, CredentialsError> {
        let (list, mut subjects) = (self.read_revocation_list()?, self.list_subjects());
        subjects.retain(|(role, name)| {
            let certificate = self.read_certificate(*role, name);
            !certificate.is_ok_and(|it| list.get_serials().contains(&it.serial))
        });
        Ok(subjects)
    }

    /// Returns the certificate that the tree holds now.
    pub fn read_certificate(
        &self,
        role: Role,
        name: &Name,
    ) -> Result<CertificateSummary, CredentialsError> {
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
        let present = self.read_certificate(role, name).ok().map(|it| it.serial);
        let serials: BTreeSet<_> = logged.chain(present).collect();
        if serials.is_empty() {
            return Err(CredentialsError::NotIssued { role, name: name.clone() });
        }
        Ok(serials)
    }

    pub fn read_revocation_list(&self) -> Result<RevocationList, CredentialsError> {
        match self.read_authority_file(REVOCATION_FILE)? {
            Some(der) => self.verify_revocation_list(der),
            None => self.get_authority().sign_revocation_list(&BTreeSet::new()),
        }
    }

    pub fn verify_revocation_list(&self, der: Vec<u8>) -> Result<RevocationList, CredentialsError> {
        let authorities = self.list_trusted_authorities();
        RevocationList::parse(der, authorities.into_iter().map(Authority::get_public_key))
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
