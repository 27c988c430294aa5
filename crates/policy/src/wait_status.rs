//! The text for a `proof::Wait`, and the machines that the unavailable volumes wait for.

use std::collections::BTreeSet;

use mirrorvol_api::VolumeStatus;
use mirrorvol_core::{
    id::{Name, join_names},
    proof::MissingProof,
};

use crate::{
    assessment::Assessment,
    prediction::iter_absent_witnesses,
    recovery::assess_risks,
    remedies::list_remedies,
    view::View,
    wait_causes::{MAX_LISTED_NAMES, abbreviate_names, describe_cause},
};

/// Sets `waiting_for` and the options that give up no known write. Returns the reason, and whether
/// those options suffice.
pub fn explain_wait(
    view: &View,
    assessment: &Assessment,
    status: &mut VolumeStatus,
) -> (String, bool) {
    let wait = assessment.wait.as_ref();
    let reason = format!("no reachable replica is proven current: {}", describe_cause(wait));
    let Some(wait) = wait else { return (reason, false) };
    let witnesses = iter_absent_witnesses(view).filter(|_| wait.lacks_witnesses());
    let witnesses = BTreeSet::from_iter(witnesses.filter(|node| !wait.nodes.contains(node)));
    status.waiting_for = wait.iterate_names().chain(witnesses.iter().copied()).cloned().collect();

    let options = &mut status.options;
    if !wait.former_disks.is_empty() {
        options.push(format!(
            "Mount the former disk at the data_dir of {}, and restart each node. If a node ran \
             before its disk was mounted, its former disk is the directory below the mount point: \
             stop the node, unmount data_dir, and start it. This loses no data.",
            join_names(&wait.former_disks)
        ));
    }
    options.extend(list_remedies(view, assessment, &wait.nodes));
    if !witnesses.is_empty() {
        let nodes = abbreviate_names(witnesses.into_iter());
        options.push(format!("Start more of the cluster's nodes: {nodes}. This loses no data."));
    }
    options.extend(wait.gateway.iter().map(|gateway| {
        format!(
            "Start or reconnect the gateway {gateway}, with its former state_dir. This loses no data."
        )
    }));
    if status.waiting_for.is_empty() {
        return (reason, false);
    }
    let can_proceed = assess_risks(view, assessment.record, wait).is_ok();
    if can_proceed {
        let arguments = match &status.waiting_for {
            names if names.len() > MAX_LISTED_NAMES => String::new(),
            names => format!(" --without {}", join_names(names).replace(',', "")),
        };
        options.push(format!(
            "If they stay down, `mirrorvol cluster recover{arguments}` shows what proceeding without \
             them risks, and how to confirm it, once for all volumes. They keep their data."
        ));
    }
    // A removal gives up the position that a confirmation has found on a node, even where no waiver does.
    let needs_removal = wait.missing_proof == Some(MissingProof::LaterWriteUnavailable)
        && assessment.record.get_min_takeover_sequence()
            > assessment.record.get_required_sequence();
    let former_disks = wait.former_disks.iter().map(|node| format!("{node} --former-disk"));
    let removals = (wait.nodes.iter().map(Name::to_string).chain(former_disks))
        .map(|arguments| format!("`mirrorvol node remove {arguments}`"));
    let removals = Vec::from_iter(removals).join(" and ");
    if (can_proceed || needs_removal) && !removals.is_empty() {
        options.push(format!(
            "If those nodes' disks are lost for good, remove them. Any write that only those disks \
             hold is then lost. To see the risk and how to confirm it, run {removals}."
        ));
    }
    (format!("{reason}; waiting for {}", abbreviate_names(status.waiting_for.iter())), can_proceed)
}
