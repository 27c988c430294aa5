//! `mirrorvol serve ROLE --check`: whether this build can start with a machine's configuration.
//!
//! It writes nothing to etcd or to `data_dir`, so it can run beside a daemon of an earlier release.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use mirrorvol_core::id::Name;
use mirrorvol_metadata::Client;
use mirrorvol_wire::{Credentials, Role, durable_file::resolve_state_dir};
use rustix::fs::{Access, access};

use crate::checklist::Checklist;

pub struct Requirements<'a> {
    role: Role,
    name: &'a Name,
    credentials_dir: &'a Path,
    etcd_endpoints: &'a [String],
    /// The setting and the path of the directory that holds the daemon's files.
    directory: (&'static str, PathBuf),
    validation: Result<()>,
}

pub trait CheckedConfig {
    fn get_requirements(&self) -> Requirements<'_>;
}

macro_rules! define_requirements {
    ($($daemon:ident: $role:ident, |$config:ident| $directory:expr, $validation:expr;)*) => {$(
        impl CheckedConfig for $daemon::Config {
            fn get_requirements(&self) -> Requirements<'_> {
                let $config = self;
                Requirements {
                    role: Role::$role,
                    name: &self.name,
                    credentials_dir: &self.credentials_dir,
                    etcd_endpoints: &self.etcd_endpoints,
                    directory: $directory,
                    validation: $validation,
                }
            }
        }
    )*};
}

define_requirements! {
    mirrorvol_node: Node,
        |config| ("data_dir", config.data_dir.clone()),
        config.validate_values().map_err(Into::into);
    mirrorvol_gateway: Gateway,
        |config| ("state_dir", resolve_state_dir(config.state_dir.clone(), &config.credentials_dir)),
        config.find_problem().map_or(Ok(()), |problem| Err(anyhow!(problem)));
    mirrorvol_controller: Controller,
        |config| ("state_dir", resolve_state_dir(config.state_dir.clone(), &config.credentials_dir)),
        config.policy.validate_values().map_err(Into::into);
}

pub async fn check_config(config: Result<impl CheckedConfig>) -> Result<()> {
    let mut checklist = Checklist::default();
    if let Some(config) = checklist.add_result("the configuration loads", config) {
        let Requirements { role, name, credentials_dir, etcd_endpoints, directory, validation } =
            config.get_requirements();
        checklist.add_result("its values are valid", validation);
        checklist.add_result(&format!("{} is writable", directory.0), check_writable(&directory.1));
        let credentials = Credentials::load_for(credentials_dir, role, name).map_err(Into::into);
        if let Some(credentials) = checklist.add_result("the credentials load", credentials) {
            let result =
                async { Ok(Client::new(etcd_endpoints, &credentials)?.probe_format().await?) };
            checklist.add_result("etcd answers, with a format that this build reads", result.await);
        }
    }
    checklist.print_report(false)
}

/// The daemon creates a missing directory, which needs its nearest existing ancestor.
fn check_writable(directory: &Path) -> Result<()> {
    let directory = std::path::absolute(directory)?;
    let existing = directory.ancestors().find(|path| path.exists()).unwrap_or(&directory);
    access(existing.join("."), Access::WRITE_OK | Access::EXEC_OK).with_context(|| {
        format!("this user needs a persistent, writable directory at {directory:?}")
    })
}
