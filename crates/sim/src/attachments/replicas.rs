//! A model of the replicas' fences and labels. A write needs all replicas.

use mirrorvol_core::{
    attachment::AttachmentList,
    id::{DiskId, Incarnation, InstanceId, OwnerId},
    lineage::Member,
    message::ReplicaDetails,
    record::{Assignment, VolumeRecord},
    replica::{Fence, VolumeLabel},
};

/// The replicas of one volume.
pub struct Replicas(pub Vec<ReplicaDetails>);

fn get_fence(record: &VolumeRecord) -> Fence {
    let owner_id = record.membership.owner.as_ref().map_or(OwnerId::NONE, |owner| owner.id);
    Fence { epoch: record.membership.epoch, owner_id }
}

fn accepts_owner(
    ReplicaDetails { fence, label, summary, .. }: &ReplicaDetails,
    record: &VolumeRecord,
) -> bool {
    *fence == get_fence(record)
        || (record.membership.epoch > fence.epoch
            && record.attachments.build_list().can_replace(&label.attachments, summary))
}

impl Replicas {
    pub fn new(record: &VolumeRecord) -> Self {
        let build_replica = |Assignment { node, .. }: &Assignment| ReplicaDetails {
            member: Member {
                node: node.clone(),
                disk_id: DiskId(1),
                incarnation: Incarnation(1),
                instance: InstanceId(1),
            },
            volume: record.volume,
            label: VolumeLabel::new(record.name.clone(), record.specification.min_write_replicas),
            fence: get_fence(record),
            summary: Default::default(),
        };
        Self(record.membership.assignments.iter().map(build_replica).collect())
    }

    /// Returns whether replica `index` accepts the owner of `record`.
    pub fn open_session(&mut self, index: usize, record: &VolumeRecord) -> bool {
        let replica = &mut self.0[index];
        let is_accepted = accepts_owner(replica, record);
        if is_accepted {
            (replica.fence, replica.label.attachments) =
                (get_fence(record), record.attachments.build_list());
        }
        is_accepted
    }

    /// Returns whether the owner of `record` can never have a write acknowledged.
    pub fn is_owner_refused(&self, record: &VolumeRecord) -> bool {
        !self.0.iter().all(|replica| accepts_owner(replica, record))
    }

    pub fn are_all_open(&self, record: &VolumeRecord) -> bool {
        self.0.iter().all(|replica| replica.fence == get_fence(record))
    }

    /// The blank replica is no member, so it serves no owner from before the rebuild of `record`.
    pub fn replace_disk(&mut self, index: usize, record: &VolumeRecord) {
        self.0[index] = Self::new(record).0.swap_remove(index);
    }

    /// Every rebuild has to give up a blank member again, until an owner has reached it.
    pub fn has_replaced_disk(&self) -> bool {
        self.0.iter().any(|it| it.fence.owner_id == OwnerId::NONE && it.fence.epoch.0 > 0)
    }

    pub fn find_newest_list(&self) -> &AttachmentList {
        let lists = self.0.iter().map(|replica| &replica.label.attachments);
        lists.max_by_key(|list| list.epoch).expect("a volume has replicas")
    }
}
