//! The one path of every command that changes a volume's attachments.
//!
//! A takeover's first swap writes the new list, and the replicas store it with that takeover's fence.
//! The command succeeds once that is as durable as a write. No gateway has to confirm anything.
//! It changes nothing if the takeover could stop a client that stays attached.
//!
//! A reader on the gateway that serves the volume needs no takeover, while that gateway answers.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    attachment::{Attachment, AttachmentList, Command, CommandError},
    coordinator::CloseReason,
    id::{AttachmentId, Name, join_names},
    lineage::Generation,
    message::{AdminRequest, ReplicaDetails},
    record::{Availability, Owner, VolumeRecord},
};
use mirrorvol_metadata::{SnapshotSocket, find_attempt, run_in_attempt};
use mirrorvol_policy::lineage::Answer;
use tokio::time::{Instant, sleep, timeout};

use super::{
    key_history::compute_history_id, replica_settings::wait_for_stored_settings,
    volume_state::wait_for_record,
};
use crate::{
    actor::edit_effects,
    context::Context,
    failure::Failure,
    ownership::{OwnerLiveness, Ownership, read_owner_liveness},
    replicas::{call_node, query_replica, query_replicas},
};

/// How long the nodes, or the owning gateway, get for each step of a command.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the members get to store a reader's end, before a takeover replaces that.
const READER_END_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_WRITE_ATTEMPTS: usize = 50;
/// The most volumes that an evacuation takes over at a time.
pub const MAX_CONCURRENT_VOLUMES: usize = 128;

type ReplicaCondition = fn(&VolumeRecord, &[ReplicaDetails]) -> bool;

/// Returns once no gateway can serve a client that `command` has detached.
pub async fn execute_command(
    context: &Arc<Context>,
    name: &Name,
    command: &Command,
) -> Result<(), Failure> {
    let history_id = compute_history_id(context.metadata.check_cluster().await?);
    let condition: ReplicaCondition = match command {
        Command::Evacuate(gateway)
            if !context.read_volume(name).await?.record.may_have_client_on(gateway) =>
        {
            VolumeRecord::is_list_stored
        }
        _ => VolumeRecord::is_list_durable,
    };
    write_command(context, name, command).await?;
    if let Command::Detach(Some(id)) = command {
        run_in_attempt(None, finish_reader_detach(context, name, *id)).await?;
    }
    wait_for_list(context, name, condition).await?;
    // Absent nodes may have a later generation, and with it a list, that a restored record lacks.
    let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
    let cause = loop {
        let record = context.read_volume(name).await?.record;
        let continuity = context.metadata.check_cluster().await?;
        if compute_history_id(continuity) != history_id {
            break "etcd was restarted or rebuilt meanwhile";
        } else if continuity.covers_record(&record) {
            return Ok(());
        } else if Instant::now() >= deadline {
            break "its nodes have not confirmed its record since etcd restarted";
        }
        sleep(POLL_INTERVAL).await;
    };
    let message = format!(
        "the attachments of volume {name} were changed, but a detached client may still use it: \
         {cause}. Stop that client, or start the nodes and repeat this command. The options of \
         `mirrorvol volume status {name}` do not require that"
    );
    Err(Failure::new(ErrorCode::Unavailable, message))
}

/// Removes the entry `id`, if `write_command` has only marked it as ended.
async fn finish_reader_detach(
    context: &Arc<Context>,
    name: &Name,
    id: AttachmentId,
) -> Result<(), Failure> {
    let record = context.read_volume(name).await?.record;
    let Some(Attachment { gateway, .. }) = record.attachments.find_ending_reader(id) else {
        return Ok(());
    };
    let Ok(has_answered) = probe_owner(context, &record, gateway).await else {
        let message = format!(
            "attachment {id} of volume {name} has ended, but its client may still read: gateway \
             {gateway} has not read that. Reconnect that gateway to etcd, or detach all its \
             clients, and repeat this command"
        );
        return Err(Failure::new(ErrorCode::Unavailable, message));
    };
    let wait_for_members = async {
        let mut retry_delay = MIN_POLL_INTERVAL;
        while !check_replicas(context, &record, VolumeRecord::has_readers_on_members).await {
            sleep(retry_delay).await;
            retry_delay *= 2;
        }
    };
    // Another process of that gateway may have answered, unless the owner's is still registered.
    if has_answered
        && record.membership.owner.as_ref().and_then(Owner::get_gateway) == Some(gateway)
        && record.membership.head.as_ref().is_some_and(|it| it.epoch == record.membership.epoch)
        && read_owner_liveness(context, &record).await? == OwnerLiveness::Registered
        && timeout(READER_END_TIMEOUT, wait_for_members).await.is_ok()
    {
        let remove_reader = |present: &mut VolumeRecord| {
            if present.membership.epoch == record.membership.epoch {
                present.attachments.remove_ending_reader(id);
            }
            Ok(())
        };
        let client = context.metadata.create_idempotent_client();
        let present = context.update_volume_with(&client, name, remove_reader).await?.record;
        if present.attachments.find_ending_reader(id).is_none() {
            return Ok(());
        }
    }
    write_command(context, name, &Command::Detach(Some(id))).await
}

/// Writes the change to etcd. The replicas may not have stored it.
pub async fn write_command(
    context: &Arc<Context>,
    name: &Name,
    command: &Command,
) -> Result<(), Failure> {
    let apply_command = |record: &mut VolumeRecord| {
        record.apply_command(command, true).map(|changed| *record = changed)
    };
    if let Some(attempt) = find_attempt()
        && attempt.replay_update(name, apply_command)?.is_some()
    {
        return Ok(());
    }
    let (deadline, mut probed_gateway) = (Instant::now() + CONFIRMATION_TIMEOUT, None);
    let (mut attempt_count, mut has_answered) = (0, false);
    while attempt_count < MAX_WRITE_ATTEMPTS {
        let continuity = context.metadata.check_cluster().await?;
        let stored = context.read_volume(name).await?;
        let record = &stored.record;
        context.check_record_current(record)?;
        let mut changed = match record.apply_command(command, continuity.covers_record(record)) {
            // Its owner or the elected controller confirms it.
            Err(CommandError::Unconfirmed) if Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            result => result.map_err(|error| explain_error(name, &error))?,
        };
        let format = context.metadata.get_active_format();
        if continuity.covers_record(record) || changed.attachments.is_empty() {
            changed.note_reservation(record, format);
        }
        if let Some(without_takeover) = record.apply_reader_command(command, format)
            && has_answered
            && continuity.covers_record(record)
        {
            changed = without_takeover;
        }
        if let Some(gateway) = record.needs_owner_probe(&changed)
            && probed_gateway.as_ref() != Some(gateway)
        {
            has_answered = run_in_attempt(None, probe_owner(context, record, gateway)).await?;
            probed_gateway = Some(gateway.clone());
        } else if let Some(gateway) = record.find_interrupted_gateway(&changed)
            && !can_interrupt_owner(context, record).await?
        {
            // The owner may be about to commit a generation of restarted members.
            if Instant::now() < deadline {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let message = format!(
                "the attachments of volume {name} are unchanged: too few of its members answer, or \
                 they have restarted, so a change could stop the other clients of gateway \
                 {gateway} until every node is back. Start the volume's nodes, or detach all its \
                 clients, and repeat this command"
            );
            return Err(Failure::new(ErrorCode::Unavailable, message));
        } else if changed.has_list_change() {
            edit_effects(|effects| effects.has_record_write = true);
            let expected = changed.attachments.build_list();
            let ownership = Ownership::acquire_with_change(context, stored, changed);
            // A takeover omits the change if etcd has restarted before its swap.
            if complete_takeover(ownership).await?.is_some_and(|list| list == expected) {
                return Ok(());
            }
        } else {
            // Only a takeover ends a reservation, and the present owner needs none.
            let owner = context.describe_volume(record).owner;
            changed
                .membership
                .reserved_gateway
                .take_if(|reserved| Some(&*reserved) == owner.as_ref());
            let replace = |present: &mut VolumeRecord| {
                if present == record {
                    present.clone_from(&changed);
                }
                Ok(())
            };
            let client = context.metadata.create_idempotent_client();
            let present = context.update_volume_with(&client, name, replace).await?.record;
            if present == (VolumeRecord { version: present.version, ..changed }) {
                return Ok(());
            }
        }
        attempt_count += 1;
    }
    let message =
        format!("volume {name} changed during each of {MAX_WRITE_ATTEMPTS} attempts; try again");
    Err(Failure::new(ErrorCode::Contended, message))
}

/// Returns false if the owner runs, and may have a proof that a takeover would lose.
async fn can_interrupt_owner(context: &Context, record: &VolumeRecord) -> Result<bool, Failure> {
    let check = check_replicas(context, record, VolumeRecord::can_replace_owner);
    Ok(timeout(CONFIRMATION_TIMEOUT, check).await == Ok(true)
        || read_owner_liveness(context, record).await? == OwnerLiveness::Absent)
}

/// Fails if `gateway` runs and does not read the record. It needs etcd to acquire the volume again,
/// so a takeover would stop its clients. Returns false if the owner is absent.
async fn probe_owner(
    context: &Context,
    record: &VolumeRecord,
    gateway: &Name,
) -> Result<bool, Failure> {
    let name = &record.name;
    let is_absent = async || {
        Ok::<_, Failure>(read_owner_liveness(context, record).await? == OwnerLiveness::Absent)
    };
    if is_absent().await? {
        return Ok(false);
    }
    let probe = |record: &mut VolumeRecord| {
        record.attachments.unconfirmed_gateways.insert(gateway.clone());
        Ok(())
    };
    context.update_volume_with(&context.metadata.create_idempotent_client(), name, probe).await?;
    let find_answer =
        |it: &VolumeRecord| (!it.attachments.unconfirmed_gateways.contains(gateway)).then_some(());
    if wait_for_record(context, name, CONFIRMATION_TIMEOUT, find_answer).await.is_some() {
        return Ok(true);
    } else if is_absent().await? {
        return Ok(false);
    }
    let message = format!(
        "the attachments of volume {name} are unchanged: gateway {gateway} has not read its record \
         within {CONFIRMATION_TIMEOUT:?}, so a change would stop its other clients. Reconnect that \
         gateway to etcd, or detach all its clients, and repeat this command"
    );
    Err(Failure::new(ErrorCode::Unavailable, message))
}

/// Returns the list that the takeover has written, or `None` if its swap may not have been applied.
async fn complete_takeover(ownership: Ownership) -> Result<Option<AttachmentList>, Failure> {
    let result = ownership
        .wait_for_step("the takeover", |status| status.availability != Availability::Starting)
        .await?;
    let list = ownership.get_volume().get_status().record.attachments.build_list();
    ownership.release().await;
    match result {
        Err(reason @ (CloseReason::Deleted | CloseReason::MetadataOutdated)) => Err(reason.into()),
        Err(CloseReason::Contended) => Ok(None),
        // A gateway takes the volume back at once for the clients that it still has.
        Ok(_) | Err(_) => Ok(Some(list)),
    }
}

/// Waits until the replicas have the record's present list, and its unlisted readers.
pub async fn wait_for_stored_list(context: &Arc<Context>, name: &Name) -> Result<(), Failure> {
    let record = context.read_volume(name).await?.record;
    if record.attachments.iter_all().any(|entry| entry.is_unlisted.is_some()) {
        wait_for_stored_settings(context, &record).await?;
    }
    wait_for_list(context, name, VolumeRecord::is_list_stored).await
}

/// Waits until a generation with the record's present list is committed, or `condition` holds.
async fn wait_for_list(
    context: &Arc<Context>,
    name: &Name,
    condition: ReplicaCondition,
) -> Result<(), Failure> {
    if context.read_volume(name).await?.record.is_list_committed() {
        return Ok(());
    }
    let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
    // A silent member delays the queries, and must not delay a commit without it.
    let query_until_met = async {
        let mut retry_delay = POLL_INTERVAL;
        while !check_replicas(context, &context.read_volume(name).await?.record, condition).await {
            sleep(retry_delay).await;
            retry_delay *= 2;
        }
        Ok(true)
    };
    let is_confirmed = tokio::select! {
        result = query_until_met => result,
        result = wait_for_commit(context, name, deadline) => result,
    }?;
    let message = format!(
        "too few replicas have stored the attachments of volume {name}, so a detached client may \
         still use it. Stop that client, or start the volume's nodes and repeat this command. If \
         they are lost for good, run `mirrorvol node remove` for each"
    );
    is_confirmed.then_some(()).ok_or_else(|| Failure::new(ErrorCode::Unavailable, message))
}

/// Repeats the takeover while the volume has no owner. Any owner sends the list to each replica that
/// it reaches, and commits a generation if it can. Returns false at `deadline`.
async fn wait_for_commit(
    context: &Arc<Context>,
    name: &Name,
    deadline: Instant,
) -> Result<bool, Failure> {
    let (mut retry_delay, mut version) =
        (POLL_INTERVAL, context.read_volume(name).await?.record.version);
    while Instant::now() < deadline {
        let time_limit = retry_delay.min(deadline - Instant::now());
        let find_commit =
            |it: &VolumeRecord| (it.version >= version && it.is_list_committed()).then_some(());
        wait_for_record(context, name, time_limit, find_commit).await;
        let stored = context.read_volume(name).await?;
        if stored.record.is_list_committed() {
            return Ok(true);
        }
        (retry_delay, version) = (retry_delay * 2, stored.record.version);
        if read_owner_liveness(context, &stored.record).await? == OwnerLiveness::Absent {
            complete_takeover(Ownership::acquire(context, stored)).await?;
        }
    }
    Ok(context.read_volume(name).await?.record.is_list_committed())
}

/// A silent node delays no positive result.
async fn check_replicas(
    context: &Context,
    record: &VolumeRecord,
    condition: impl Fn(&VolumeRecord, &[ReplicaDetails]) -> bool,
) -> bool {
    let queries = record
        .membership
        .assignments
        .iter()
        .map(|it| query_replica(context, &it.node, record.volume.id));
    let (mut queries, mut replicas) = (FuturesUnordered::from_iter(queries), Vec::new());
    while !condition(record, &replicas) {
        let Some(answer) = queries.next().await else { return false };
        replicas.extend(answer.get_details().cloned());
    }
    true
}

/// Returns once too few members of the present head still have it to renew the lease of a snapshot's
/// attachment. The result is that head, if any, and a later record.
pub async fn supersede_head(
    context: &Arc<Context>,
    name: &Name,
) -> Result<Option<(Generation, VolumeRecord)>, Failure> {
    let mut stored = context.read_volume(name).await?;
    let Some(head) = stored.record.membership.head.clone() else { return Ok(None) };
    let is_superseded = |record: &VolumeRecord, replicas: &[ReplicaDetails]| {
        let has_later_generation = |it: &ReplicaDetails| {
            it.summary.lineage.get_last().is_some_and(|last| last.number > head.number)
        };
        let may_have_head = |node: &&Name| {
            !record.is_member_removed(node)
                && !replicas.iter().any(|it| it.member.node == **node && has_later_generation(it))
        };
        let nodes = head.members.iter().map(|member| &member.node);
        nodes.filter(may_have_head).count() < SnapshotSocket::count_lease_quorum(&head)
    };
    let (deadline, mut retry_delay) = (Instant::now() + CONFIRMATION_TIMEOUT, POLL_INTERVAL);
    while Instant::now() < deadline {
        context.check_record_current(&stored.record)?;
        if stored.record.get_head_id() == head.id {
            let owner = stored.record.membership.owner.as_ref();
            if let Some(gateway) = owner.and_then(Owner::get_gateway) {
                run_in_attempt(None, probe_owner(context, &stored.record, gateway)).await?;
                stored = context.read_volume(name).await?;
            }
            if can_interrupt_owner(context, &stored.record).await? {
                complete_takeover(Ownership::acquire(context, stored)).await?;
            }
        }
        sleep(retry_delay).await;
        retry_delay *= 2;
        stored = context.read_volume(name).await?;
        if check_replicas(context, &stored.record, is_superseded).await {
            return Ok(Some((head, stored.record)));
        }
    }
    let message = format!("too few members of volume {name} have stored a new generation");
    Err(Failure::new(ErrorCode::Unavailable, message))
}

/// Fences every owner of a volume that a rebuild has refused, whose record admits no takeover.
pub async fn fence_refused_volume(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    let mut nodes: Vec<_> =
        record.membership.assignments.iter().map(|entry| entry.node.clone()).collect();
    nodes.retain(|node| {
        !context.watcher.read_state().view.nodes.get(node).is_some_and(|it| it.is_removed)
    });
    let volume = record.volume.id;
    let answers = query_replicas(context, nodes, volume).await;
    let fences = answers.values().filter_map(Answer::get_details).map(|it| it.fence.epoch);
    let epoch = fences.max().unwrap_or_default().get_next();
    let mut unfenced_nodes = Vec::new();
    for (node, answer) in &answers {
        let is_fenced = match answer {
            Answer::Replica(_) => {
                let request = AdminRequest::FenceReplica { volume, epoch };
                // A new owner may have raised the fence meanwhile.
                call_node(context, node, request).await.is_ok()
                    || (query_replica(context, node, volume).await.get_details())
                        .is_some_and(|details| details.fence.epoch >= epoch)
            }
            Answer::Missing => true,
            Answer::Unreachable(_) => false,
        };
        unfenced_nodes.extend((!is_fenced).then(|| node.clone()));
    }
    if unfenced_nodes.len() < record.specification.min_write_replicas {
        return Ok(());
    }
    let message = format!(
        "a client from before the rebuild may still use volume {} through {}. Start those nodes, or \
         run `mirrorvol node remove` for each that is lost for good, and repeat this command",
        record.name,
        join_names(&unfenced_nodes)
    );
    Err(Failure::new(ErrorCode::Unavailable, message))
}

fn explain_error(name: &Name, error: &CommandError) -> Failure {
    let suggest_detach = |Attachment { id, .. }: &Attachment, alternative| {
        format!("run `mirrorvol volume detach {name} --attachment {id}`{alternative}")
    };
    let next_step = match error {
        CommandError::AttachedElsewhere(other) => {
            suggest_detach(other, ", or add --migrate for a live migration")
        }
        CommandError::WriterExists(other) => {
            suggest_detach(other, ", or see `mirrorvol volume share --help`")
        }
        CommandError::WritersOnTwoGateways => {
            format!("end those of one with `mirrorvol volume detach {name} --attachment ID`")
        }
        CommandError::MigrationInProgress(_) => {
            format!("end it with `mirrorvol volume detach {name} --attachment ID`")
        }
        _ => format!("see `mirrorvol volume status {name}`"),
    };
    let code = match error {
        CommandError::UnknownAttachment(_) => ErrorCode::NotFound,
        CommandError::Reverting => ErrorCode::Contended,
        CommandError::Unconfirmed => ErrorCode::Unavailable,
        CommandError::DuplicateAttachment(_) => ErrorCode::AlreadyExists,
        CommandError::TooManyAttachments => ErrorCode::LimitExceeded,
        CommandError::AttachedElsewhere(_)
        | CommandError::MigrationInProgress(_)
        | CommandError::WritersOnTwoGateways
        | CommandError::WriterExists(_) => ErrorCode::Attached,
    };
    Failure::new(code, format!("cannot change the clients of volume {name}: {error}; {next_step}"))
}
