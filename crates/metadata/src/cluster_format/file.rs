//! The file in which a daemon stores the cluster's format: one line, `FORMAT CLUSTER_ID`.

use std::{fs, io, path::Path};

use mirrorvol_core::{format::Format, id::ClusterId};
use mirrorvol_wire::durable_file::replace_file;

const FILE_NAME: &str = "cluster-format";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FormatFileState {
    Stored(Format),
    /// The file is missing or unreadable, or a release before format 5 wrote it.
    Unknown,
    /// Its format says nothing about this cluster.
    OfOtherCluster,
}

pub(super) fn read_format_file(directory: &Path, cluster: ClusterId) -> FormatFileState {
    let text = fs::read_to_string(directory.join(FILE_NAME)).unwrap_or_default();
    let Some((format, id)) = text.trim().split_once(' ') else { return FormatFileState::Unknown };
    match format.parse().map(Format) {
        Ok(_) if id != cluster.to_string() => FormatFileState::OfOtherCluster,
        Ok(format) if format >= Format::OLDEST => FormatFileState::Stored(format),
        _ => FormatFileState::Unknown,
    }
}

pub(super) fn write_format_file(
    directory: &Path,
    cluster: ClusterId,
    format: Format,
) -> io::Result<()> {
    replace_file(&directory.join(FILE_NAME), format!("{format} {cluster}\n").as_bytes())
}
