//! Guests that reconnect and resend, under random faults and operator commands.

use std::time::Duration;

use mirrorvol_core::{
    attachment::{
        Access, Action, Attachment, AttachmentManager, AttachmentState, ClientIdentity, CloseCause,
        ConnectionId, Observation, PendingRestoration, ProcessIdentity, SocketState, StoredVolume,
        WriterScope,
    },
    block::ChecksumKey,
    coordinator::CloseReason,
    counter::Epoch,
    id::{AttachmentId, Incarnation, Name, OwnerId, VolumeId},
    record::{Availability, Owner, OwnerKind, StoredRecord, SwapOutcome, VolumeRecord},
    replica::VolumeDescriptor,
};
use mirrorvol_sim::{attachments::run_attachment_seed, swarm::run_seeds};

const SEED_COUNT: u64 = 4000;

#[test]
fn no_guest_reaches_a_volume_that_it_has_lost() {
    let (failures, coverage) = run_seeds(run_attachment_seed, 0..SEED_COUNT, 1);
    if let Some((seed, violation)) = failures.first() {
        panic!(
            "seed {seed}: {violation}. `mirrorvol-sim trace --attachments {seed}` prints the trace"
        );
    }
    for state in [
        "controller: revocation unconfirmed",
        "guest: second TCP client",
        "gateway: requests recalled",
        "guest: fenced",
        "guest: read-only",
        "guest: requests resent",
    ] {
        assert!(coverage.get_count(state) > SEED_COUNT / 10, "too few seeds reached {state:?}");
    }
}

#[test]
fn seeds_that_reach_rare_states_pass() {
    // They revoke the sharing of a socket, and refuse a process that moves to another gateway.
    // In the last one a fenced gateway accepts a former writer of a volume that is no longer shared.
    for seed in [11_881, 16_197, 38_362, 47_085, 6_366_466] {
        let (failures, _) = run_seeds(run_attachment_seed, seed..seed + 1, 1);
        assert!(failures.is_empty(), "{failures:?}");
    }
}

#[test]
fn seeds_in_which_a_suspended_writer_returns_after_its_successor_pass() {
    for seed in [13_819, 26_235] {
        let (failures, _) = run_seeds(run_attachment_seed, seed..seed + 1, 1);
        assert!(failures.is_empty(), "{failures:?}");
    }
}

#[test]
fn process_with_only_read_only_exports_preempts_no_suspended_process() {
    let (failures, _) = run_seeds(run_attachment_seed, 44_242..44_243, 1);
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn writer_without_an_export_preempts_no_suspended_process() {
    let (failures, _) = run_seeds(run_attachment_seed, 125_162..125_163, 1);
    assert!(failures.is_empty(), "{failures:?}");
}

/// Known issue: `volume attach` preempts before a process has opened its socket.
#[test]
#[should_panic(expected = "guest 21 was a writer, and got a read-only export")]
fn unused_socket_preempts_no_suspended_process() {
    let (failures, _) = run_seeds(run_attachment_seed, 102_337..102_338, 1);
    assert!(failures.is_empty(), "{failures:?}");
}

/// Known issue: a refused TCP writer that may have moved stays suspended, which keeps its preemption.
#[test]
#[should_panic(expected = "guest 7 was a writer, and got a read-only export")]
fn refused_writer_with_another_address_preempts_no_suspended_process() {
    let (failures, _) = run_seeds(run_attachment_seed, 94_596_304..94_596_305, 1);
    assert!(failures.is_empty(), "{failures:?}");
}

/// Skips the updates of the gateway's file of clients.
fn poll_action(manager: &mut AttachmentManager, now: Duration) -> Option<Action> {
    std::iter::from_fn(|| manager.poll_action(now)).find(|it| !matches!(it, Action::SaveClients(_)))
}

/// Answers the manager's next read with `record`, and returns the action that follows.
#[track_caller]
fn answer_read(
    manager: &mut AttachmentManager,
    record: &VolumeRecord,
    now: Duration,
) -> Option<Action> {
    assert!(matches!(poll_action(manager, now), Some(Action::ReadVolume)));
    let stored = StoredRecord { revision: record.version as i64, record: record.clone() };
    let observation = Observation { is_registered: true, ..Observation::default() };
    manager.handle_read(Ok((StoredVolume::Present(stored.into()), observation)), now);
    poll_action(manager, now)
}

/// Returns a manager that has accepted `ConnectionId(1)` of a TCP client, its record and that client.
fn accept_tcp_client(
    client_name: Option<&str>,
) -> (AttachmentManager, VolumeRecord, ClientIdentity) {
    let (name, now): (Name, _) = ("gateway".parse().unwrap(), Duration::ZERO);
    let client_name = client_name.map(|name| name.parse().unwrap());
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let client =
        ClientIdentity::Network { address: [127, 0, 0, 1].into(), certificate: None, client_name };
    let mut manager = AttachmentManager::new(name.clone(), Vec::new(), Default::default());
    manager.open_connection(
        ConnectionId(1),
        client.clone(),
        WriterScope::Connection,
        AttachmentId(1),
        None,
        now,
    );
    let action = answer_read(&mut manager, &VolumeRecord::new(name.clone(), volume, 2, []), now);
    let Some(Action::Acquire { record, .. }) = action else { panic!("{action:?}") };
    let owner =
        Owner { kind: OwnerKind::Gateway, name, incarnation: Incarnation(1), id: OwnerId(1) };
    let record = VolumeRecord { version: 2, epoch: Epoch(1), owner: Some(owner), ..*record };
    manager.handle_owner_status(record.clone().into(), Availability::Writable, now);
    assert!(matches!(poll_action(&mut manager, now), Some(Action::StartForwarding)));
    assert!(matches!(poll_action(&mut manager, now), Some(Action::Accept { .. })));
    (manager, record, client)
}

#[test]
fn tcp_writer_without_a_disconnect_command_is_suspended_if_it_has_a_name() {
    for (client_name, cause, expected) in [
        (None, CloseCause::Client, None),
        (None, CloseCause::Hangup, None),
        (None, CloseCause::Timeout, Some(AttachmentState::Suspended)),
        (Some("guest"), CloseCause::Timeout, Some(AttachmentState::Suspended)),
        (Some("guest"), CloseCause::Client, None),
        (Some("guest"), CloseCause::Hangup, Some(AttachmentState::Suspended)),
    ] {
        let (mut manager, record, _) = accept_tcp_client(client_name);
        manager.close_connection(ConnectionId(1), cause, Duration::ZERO);
        let action = answer_read(&mut manager, &record, Duration::ZERO);
        let Some(Action::SwapRecord { record, .. }) = action else { panic!("{action:?}") };
        let state = record.attachments.iter_all().next().map(|entry| entry.state);
        assert_eq!(state, expected, "client_name={client_name:?} cause={cause:?}");
    }
}

#[test]
fn client_is_not_accepted_while_a_delayed_swap_can_end_its_attachment() {
    let ((mut manager, record, client), now) = (accept_tcp_client(None), Duration::ZERO);
    manager.close_connection(ConnectionId(1), CloseCause::Client, now);
    assert!(matches!(answer_read(&mut manager, &record, now), Some(Action::SwapRecord { .. })));
    manager.handle_swap_outcome(SwapOutcome::Unknown, now);
    manager.open_connection(
        ConnectionId(2),
        client,
        WriterScope::Connection,
        AttachmentId(2),
        None,
        now,
    );
    // The read shows the attachment, but only a write keeps the delayed swap from succeeding.
    assert!(matches!(answer_read(&mut manager, &record, now), Some(Action::SwapRecord { .. })));
    let now = Duration::from_secs(5);
    assert!(poll_action(&mut manager, now).is_none());
    manager.handle_swap_outcome(SwapOutcome::Written { revision: 3 }, now);
    assert!(matches!(poll_action(&mut manager, now), Some(Action::Accept { .. })));
}

#[test]
fn handover_closes_the_connections_of_an_owner_that_has_only_read() {
    let (mut manager, mut record, _) = accept_tcp_client(Some("guest"));
    let now = Duration::from_secs(1);
    manager.handle_owner_close(CloseReason::Fenced, false, now);
    assert!(matches!(answer_read(&mut manager, &record, now), Some(Action::Acquire { .. })));
    record.migration_gateways = ["gateway", "other"].map(|name| name.parse().unwrap()).into();
    (record.epoch, record.handover_request) = (Epoch(2), Some("other".parse().unwrap()));
    manager.handle_owner_status(record.into(), Availability::ReadOnly, now);
    assert!(matches!(poll_action(&mut manager, now), Some(Action::StartForwarding)));
    assert!(matches!(poll_action(&mut manager, now * 2), Some(Action::Release)));
    manager.handle_owner_close(CloseReason::Released, true, now * 2);
    assert!(matches!(poll_action(&mut manager, now * 2), Some(Action::Close { .. })));
}

/// Connects process `pid` to the socket of the only attachment in `record`, and answers the manager's
/// calls until it accepts `connection`.
fn connect_process(
    manager: &mut AttachmentManager,
    record: &mut VolumeRecord,
    connection: ConnectionId,
    pid: i32,
) -> Access {
    let (entry, now) = (record.attachments.iter_all().next().unwrap().clone(), Duration::ZERO);
    let scope =
        WriterScope::Process(ProcessIdentity { boot_id: String::new(), pid, start_ticks: 1 });
    manager.open_connection(connection, entry.client, scope, AttachmentId(2), None, now);
    loop {
        match manager.poll_action(now) {
            Some(Action::ReadVolume) => {
                let stored =
                    StoredRecord { revision: record.version as i64, record: record.clone() };
                let sockets = vec![(entry.id, SocketState::Listening { path: "socket".into() })];
                let observation =
                    Observation { is_registered: true, sockets, ..Observation::default() };
                manager.handle_read(Ok((StoredVolume::Present(stored.into()), observation)), now);
            }
            Some(Action::SwapRecord { record: next, .. }) => {
                *record = VolumeRecord { version: record.version + 1, ..*next };
                manager.handle_swap_outcome(
                    SwapOutcome::Written { revision: record.version as i64 },
                    now,
                );
            }
            Some(Action::Acquire { record: next, .. }) => {
                let (kind, name) = (OwnerKind::Gateway, entry.gateway.clone());
                let owner = Some(Owner { kind, name, incarnation: Incarnation(1), id: OwnerId(1) });
                *record =
                    VolumeRecord { version: record.version + 1, epoch: Epoch(1), owner, ..*next };
                manager.handle_owner_status(record.clone().into(), Availability::Writable, now);
            }
            Some(
                Action::SaveClients(_) | Action::SaveWriterChanges(_) | Action::StartForwarding,
            ) => {}
            Some(Action::Accept { access, .. }) => return access,
            action => panic!("unexpected action {action:?} for pid {pid}"),
        }
    }
}

#[test]
fn suspended_process_loses_write_access_only_to_a_successor_that_wrote() {
    for (successor_cause, expected) in [
        (None, Access::ReadWrite),
        (Some(CloseCause::ClientWithoutWrites), Access::ReadWrite),
        (Some(CloseCause::Client), Access::ReadOnly),
    ] {
        let (name, id): (Name, _) = ("gateway".parse().unwrap(), AttachmentId(1));
        let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
        let mut record = VolumeRecord::new(name.clone(), volume, 2, []);
        let client = ClientIdentity::Explicit { id, owner_uid: None };
        record
            .add_explicit_attachment(Attachment::new(id, name.clone(), client, Access::ReadWrite))
            .unwrap();
        let mut manager = AttachmentManager::new(name, Vec::new(), Default::default());
        let successor = successor_cause.map(|cause| (2, cause));
        for (pid, cause) in [(1, CloseCause::HangupWithoutWrites)].into_iter().chain(successor) {
            let connection = ConnectionId(pid as u64);
            assert_eq!(
                connect_process(&mut manager, &mut record, connection, pid),
                Access::ReadWrite
            );
            manager.close_connection(connection, cause, Duration::ZERO);
        }
        let access = connect_process(&mut manager, &mut record, ConnectionId(3), 1);
        assert_eq!(access, expected, "successor_cause={successor_cause:?}");
    }
}

#[test]
fn client_whose_former_attachment_ends_during_its_admission_is_a_new_client() {
    let ((_, mut record, client), now) = (accept_tcp_client(Some("guest")), Duration::ZERO);
    let (name, connection): (Name, _) = ("other".parse().unwrap(), ConnectionId(1));
    let mut manager = AttachmentManager::new(name.clone(), Vec::new(), Default::default());
    manager.open_connection(
        connection,
        client,
        WriterScope::Connection,
        AttachmentId(2),
        None,
        now,
    );
    assert!(matches!(answer_read(&mut manager, &record, now), Some(Action::Acquire { .. })));
    manager.handle_owner_close(CloseReason::Contended, false, now);
    record.attachments.remove_entries(|_| true);
    record.version += 1;
    let action = answer_read(&mut manager, &record, now);
    let Some(Action::Acquire { record, .. }) = action else { panic!("{action:?}") };
    let owner = record.owner.clone().map(|owner| Owner { name, ..owner });
    let record = VolumeRecord { version: 4, epoch: Epoch(2), owner, ..*record };
    manager.handle_owner_status(record.clone().into(), Availability::Writable, now);
    assert!(matches!(poll_action(&mut manager, now), Some(Action::StartForwarding)));
    assert!(matches!(poll_action(&mut manager, now), Some(Action::Accept { .. })));
    manager.close_connection(connection, CloseCause::ClientWithoutWrites, now);
    let action = answer_read(&mut manager, &record, now);
    let Some(Action::SwapRecord { record, .. }) = action else { panic!("{action:?}") };
    assert!(record.attachments.is_empty(), "the client stays suspended");
}

/// Returns `record` as a rebuild after a loss of the metadata store writes it.
fn build_rebuilt_record(record: &VolumeRecord, found_epoch: Epoch) -> VolumeRecord {
    let mut rebuilt = VolumeRecord::new(record.name.clone(), record.volume, 2, []);
    rebuilt.epoch = Epoch(1000);
    rebuilt.attachments.note_rebuild(found_epoch, rebuilt.epoch);
    rebuilt
}

#[test]
fn rebuilt_volume_admits_no_new_client_before_a_registered_gateway_has_read_it() {
    let (_, record, tcp_client) = accept_tcp_client(Some("guest"));
    let record = build_rebuilt_record(&record, record.epoch);
    let process =
        ClientIdentity::Process(ProcessIdentity { boot_id: String::new(), pid: 1, start_ticks: 1 });
    let name: Name = "gateway".parse().unwrap();
    for (client, pending, expected_seconds) in [
        (&process, None, Some(0)),
        (&process, Some(PendingRestoration::Running(name.clone())), None),
        (&process, Some(PendingRestoration::Stopped(name.clone())), Some(3)),
        (&process, Some(PendingRestoration::StateLost(name.clone())), Some(0)),
        (&tcp_client, None, Some(0)),
        (&tcp_client, Some(PendingRestoration::Running(name.clone())), None),
        (&tcp_client, Some(PendingRestoration::Stopped(name.clone())), None),
        (&tcp_client, Some(PendingRestoration::StateLost(name)), None),
    ] {
        let mut manager =
            AttachmentManager::new("other".parse().unwrap(), Vec::new(), Default::default());
        let (scope, id) = (WriterScope::Attachment, AttachmentId(2));
        manager.open_connection(ConnectionId(1), client.clone(), scope, id, None, Duration::ZERO);
        let admission_seconds = (0..10).find(|&seconds| {
            let now = Duration::from_secs(seconds);
            if let Some(Action::ReadVolume) = poll_action(&mut manager, now) {
                let stored = StoredRecord { revision: 1, record: record.clone() };
                let pending_restoration = pending.clone();
                let observation = Observation {
                    is_registered: true,
                    pending_restoration,
                    ..Observation::default()
                };
                manager.handle_read(Ok((StoredVolume::Present(stored.into()), observation)), now);
            }
            matches!(poll_action(&mut manager, now), Some(Action::Acquire { .. }))
        });
        assert_eq!(admission_seconds, expected_seconds, "client={client} pending={pending:?}");
    }
}

#[test]
fn gateway_that_missed_an_owner_fences_only_interrupted_clients_after_a_rebuild() {
    for (cause, expected_fence_count) in [(CloseCause::Hangup, 1), (CloseCause::Client, 0)] {
        let ((mut manager, record, _), now) = (accept_tcp_client(Some("guest")), Duration::ZERO);
        manager.close_connection(ConnectionId(1), cause, now);
        manager.handle_owner_close(CloseReason::Fenced, false, now);
        let rebuilt = build_rebuilt_record(&record, record.epoch.get_next());
        let fence_count = match answer_read(&mut manager, &rebuilt, now) {
            Some(Action::SwapRecord { record, .. }) => record
                .attachments
                .iter_all()
                .filter(|it| it.state == AttachmentState::Fenced)
                .count(),
            _ => 0,
        };
        assert_eq!(fence_count, expected_fence_count, "cause={cause:?}");
    }
}

/// Answers the reads and swaps of a manager on the host `boot_id` while `gateway` is registered. Returns
/// whether it then accepts a connection or acquires the volume.
fn run_manager(manager: &mut AttachmentManager, record: &mut VolumeRecord, boot_id: &str) -> bool {
    let (now, live_gateways) = (Duration::ZERO, vec![("gateway".parse().unwrap(), Incarnation(1))]);
    let observation = Observation {
        is_registered: true,
        boot_id: boot_id.into(),
        live_gateways,
        ..Observation::default()
    };
    loop {
        match poll_action(manager, now) {
            Some(Action::ReadVolume) => {
                let stored =
                    StoredRecord { revision: record.version as i64, record: record.clone() };
                manager.handle_read(
                    Ok((StoredVolume::Present(stored.into()), observation.clone())),
                    now,
                );
            }
            Some(Action::SwapRecord { record: next, .. }) => {
                *record = *next;
                manager.handle_swap_outcome(
                    SwapOutcome::Written { revision: record.version as i64 },
                    now,
                );
            }
            action => {
                return matches!(action, Some(Action::Accept { .. } | Action::Acquire { .. }));
            }
        }
    }
}

/// Cancels a migration between loopback clients with one name, whose destination ends with `cause`. The
/// source then disconnects. Returns whether that name is admitted on the source's host and on the other.
fn cancel_loopback_migration(cause: CloseCause) -> [bool; 2] {
    let (_, mut record, client) = accept_tcp_client(Some("guest"));
    let open_connection = |gateway: &str, id| {
        let mut manager =
            AttachmentManager::new(gateway.parse().unwrap(), Vec::new(), Default::default());
        let scope = WriterScope::Connection;
        manager.open_connection(ConnectionId(1), client.clone(), scope, id, None, Duration::ZERO);
        manager
    };
    record
        .set_migration_permit(["gateway", "other"].map(|name| name.parse().unwrap()).into())
        .unwrap();
    let mut destination = open_connection("other", AttachmentId(2));
    assert!(run_manager(&mut destination, &mut record, "second"));
    destination.close_connection(ConnectionId(1), cause, Duration::ZERO);
    run_manager(&mut destination, &mut record, "second");
    record.revoke_migration_keeping(AttachmentId(1)).unwrap();
    record.attachments.remove_entries(Attachment::is_active);
    record.owner = None;
    [("gateway", ""), ("other", "second")].map(|(gateway, boot_id)| {
        run_manager(&mut open_connection(gateway, AttachmentId(3)), &mut record.clone(), boot_id)
    })
}

#[test]
fn loopback_destination_with_the_sources_name_is_detached_by_its_disconnect() {
    assert_eq!(cancel_loopback_migration(CloseCause::ClientWithoutWrites), [true, true]);
}

#[test]
fn fence_of_a_loopback_destination_does_not_cover_the_source_with_its_name() {
    assert_eq!(cancel_loopback_migration(CloseCause::Hangup), [true, false]);
}

#[test]
fn suspended_process_that_returns_beside_a_refused_writer_keeps_write_access() {
    let (name, now): (Name, _) = ("gateway".parse().unwrap(), Duration::ZERO);
    let (mut manager, mut record, _) = accept_tcp_client(None);
    let build_client = |pid| {
        ClientIdentity::Process(ProcessIdentity { boot_id: String::new(), pid, start_ticks: 1 })
    };
    let open_connection = |manager: &mut AttachmentManager, pid, id| {
        let (client, scope) = (build_client(pid), WriterScope::Attachment);
        manager.open_connection(ConnectionId(id), client, scope, AttachmentId(id), None, now);
    };
    open_connection(&mut manager, 1, 2);
    assert!(run_manager(&mut manager, &mut record, ""));
    manager.close_connection(ConnectionId(2), CloseCause::HangupWithoutWrites, now);
    run_manager(&mut manager, &mut record, "");

    let availability = Availability::Unavailable { waiting_for: Default::default() };
    manager.handle_owner_status(record.clone().into(), availability, now);
    open_connection(&mut manager, 2, 3);
    open_connection(&mut manager, 1, 4);
    while run_manager(&mut manager, &mut record, "")
        || record.attachments.find_by_id(AttachmentId(3)).is_some()
    {}
    let entry = record.attachments.find_by_client(&name, &build_client(1)).unwrap();
    assert_eq!(entry.access, Access::ReadWrite, "a refused writer has preempted the process");
}
