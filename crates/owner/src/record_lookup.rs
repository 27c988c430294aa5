//! Finds the record of a volume whose snapshots are being read.

use mirrorvol_core::{
    id::{Name, VolumeId},
    record::VolumeRecord,
};
use mirrorvol_metadata::{Client, Error};

/// Returns the record of volume `id`, which was last known as `name`. An empty or restored etcd gives
/// an error, unless it has a record for which `is_expected` holds. So `None` shows a deletion.
pub async fn find_record(
    metadata: &Client,
    name: &Name,
    id: VolumeId,
    is_expected: impl Fn(&VolumeRecord) -> bool,
) -> Result<Option<VolumeRecord>, Error> {
    let read_by_name = || async {
        let record = metadata.read_record(name).await?.map(|stored| stored.record);
        Ok::<_, Error>(record.filter(|it| it.volume.id == id))
    };
    if let Some(record) = read_by_name().await?.filter(is_expected) {
        return Ok(Some(record));
    }
    // A rebuild rewrites the records before it clears the cluster's mark.
    metadata.check_cluster().await?;
    let mut record = read_by_name().await?;
    if record.is_none() {
        let records = metadata.list_entries::<VolumeRecord>().await?.into_iter();
        record = records.map(|stored| stored.value).find(|it| it.volume.id == id);
    }
    // A restore may have followed the first check.
    metadata.check_cluster().await?;
    Ok(record)
}
