//! The steps in which a tree replaces its authority's key.
//!
//! Invariant: nobody presents a certificate of the new authority before all of its peers trust that
//! authority, and nobody stops trusting the old one before all of its peers have new certificates.
//! The tree cannot check that: the caller does, before it starts each step.

use std::path::Path;

use super::{
    Authority, CredentialsError, Role,
    files::{parse_file, replace_files},
};

/// In the authority's directory. It exists only during a rotation.
const STEP_FILE: &str = "rotation-step";
/// In the authority's directory. It has the new authority, and is unused without `STEP_FILE`.
const SUCCESSOR_DIRECTORY: &str = "next";

/// The last step that has started. Each is applied to the tree idempotently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RotationStep {
    /// Every directory trusts both authorities.
    Trust,
    /// The new authority signs everything except the gateways' certificates. QEMU loads its bundle
    /// together with its certificate, so a new certificate proves that it will accept theirs.
    Reissue,
    ReissueGateways,
    /// Every directory trusts only the new authority, and the old key is deleted.
    Retire,
}

impl RotationStep {
    pub const ALL: [Self; 4] = [Self::Trust, Self::Reissue, Self::ReissueGateways, Self::Retire];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Trust => "trust",
            Self::Reissue => "reissue",
            Self::ReissueGateways => "reissue-gateways",
            Self::Retire => "retire",
        }
    }

    pub fn get_next(self) -> Option<Self> {
        Self::ALL.into_iter().find(|step| *step > self)
    }

    /// Returns whether the new authority signs the credentials of `role` from this step on.
    pub fn has_reissued(self, role: Role) -> bool {
        self >= if role == Role::Gateway { Self::ReissueGateways } else { Self::Reissue }
    }
}

pub struct Rotation {
    pub step: RotationStep,
    pub successor: Authority,
}

impl Rotation {
    /// `directory` is the authority's, as in the other methods.
    pub(super) fn load(directory: &Path) -> Result<Option<Self>, CredentialsError> {
        if !directory.join(STEP_FILE).exists() {
            return Ok(None);
        }
        let step = parse_file(directory, STEP_FILE, |text| {
            let step = RotationStep::ALL.into_iter().find(|step| step.as_str() == text.trim());
            step.ok_or_else(|| format!("{text:?} is not a step of a rotation"))
        })?;
        Ok(Some(Self { step, successor: Authority::load(&directory.join(SUCCESSOR_DIRECTORY))? }))
    }

    pub(super) fn create(directory: &Path, current: &Authority) -> Result<Self, CredentialsError> {
        let mut rotation =
            Self { step: RotationStep::Trust, successor: current.generate_successor()? };
        rotation.successor.overwrite(&directory.join(SUCCESSOR_DIRECTORY))?;
        rotation.save_step(directory, RotationStep::Trust).map(|()| rotation)
    }

    pub(super) fn save_step(
        &mut self,
        directory: &Path,
        step: RotationStep,
    ) -> Result<(), CredentialsError> {
        replace_files(directory, &[(STEP_FILE, step.as_str())])?;
        self.step = step;
        Ok(())
    }

    pub(super) fn delete_files(directory: &Path) -> Result<(), CredentialsError> {
        let delete_all = || {
            std::fs::remove_file(directory.join(STEP_FILE))?;
            // A power loss must not leave the step without its authority.
            std::fs::File::open(directory)?.sync_all()?;
            std::fs::remove_dir_all(directory.join(SUCCESSOR_DIRECTORY))
        };
        delete_all().map_err(|cause| CredentialsError::Write { path: directory.into(), cause })
    }
}
