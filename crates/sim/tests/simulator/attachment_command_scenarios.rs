//! Explicit attachments, their connections, and live migrations.

use std::time::Duration;

use mirrorvol_core::{
    attachment::{Access, Attachment, CloseCause, Command, CommandError, Principal, Refusal},
    counter::Sequence,
    id::AttachmentId,
    lineage::{ChangeReason, Generation},
    record::Availability,
};

use crate::attachment_fixture::{
    DETACHED, FENCED, Fixture, READ_ONLY, WRITABLE, build_certificate, get_gateway_name,
    select_attachment,
};

const SOCKET: Principal = Principal::User { uid: None };

#[test]
fn only_a_command_ends_an_explicit_attachment() {
    for principal in [SOCKET, build_certificate("guest")] {
        let mut fixture = Fixture::start();
        let attachment = fixture.attach_writer(0, principal, false).unwrap();
        let client = select_attachment(&attachment, 1);
        for cause in [CloseCause::Client, CloseCause::Hangup, CloseCause::Gateway] {
            let connection = fixture.open_connection(0, client.clone(), WRITABLE);
            fixture.close_connection(connection, cause);
            assert_eq!(fixture.connect_by_name(0, 2), READ_ONLY);
        }
        fixture.managers.remove(&0);
        fixture.record.membership.owner = None;
        assert_eq!(fixture.connect_by_name(1, 3), Err(Refusal::InUse(get_gateway_name(0))));
        fixture.run_command(Command::Evacuate(get_gateway_name(0))).unwrap();
        fixture.restart_gateway(0);
        assert_eq!([0, 1].map(|it| fixture.connect_client(it, client.clone())), [DETACHED; 2]);
        assert_eq!(fixture.connect_by_name(1, 3), WRITABLE);
    }
}

#[test]
fn attachment_admits_only_its_principal_on_its_gateway() {
    let mut fixture = Fixture::start();
    let attachment = fixture.attach_writer(0, build_certificate("guest"), false).unwrap();
    assert_eq!(fixture.connect_client(1, select_attachment(&attachment, 1)), DETACHED);
    for principal in [build_certificate("other"), Principal::Certificate { name: None }, SOCKET] {
        let client = select_attachment(&Attachment { principal, ..attachment.clone() }, 1);
        assert_eq!(fixture.connect_client(0, client), DETACHED);
    }
}

#[test]
fn second_process_of_a_socket_writes_only_while_the_volume_is_shared() {
    let mut fixture = Fixture::start();
    let attachment = fixture.attach_writer(0, SOCKET, false).unwrap();
    let [first, second] = [1, 2].map(|pid| select_attachment(&attachment, pid));
    let mut connections = vec![
        fixture.open_connection(0, first.clone(), WRITABLE),
        fixture.open_connection(0, first, WRITABLE),
        fixture.open_connection(0, second.clone(), READ_ONLY),
    ];
    fixture.run_command(Command::Share(true)).unwrap();
    connections.push(fixture.open_connection(0, second.clone(), WRITABLE));
    fixture.run_command(Command::Share(false)).unwrap();
    let answers: Vec<_> = connections.into_iter().map(|it| fixture.wait_for_answer(it)).collect();
    assert_eq!(answers, [WRITABLE, WRITABLE, READ_ONLY, Err(Refusal::EarlierConnection)]);
    assert_eq!(fixture.connect_client(0, second), READ_ONLY);
}

#[test]
fn second_tcp_connection_waits_until_the_first_has_ended_or_answered() {
    for (is_first_held, expected) in [(false, WRITABLE), (true, Err(Refusal::EarlierConnection))] {
        let mut fixture = Fixture::start();
        let attachment = fixture.attach_writer(0, build_certificate("guest"), false).unwrap();
        let first = fixture.open_connection(0, select_attachment(&attachment, 1), WRITABLE);
        let second = fixture.start_connection(0, select_attachment(&attachment, 1));
        assert!(fixture.is_waiting(second));
        let manager = fixture.managers.get_mut(&0).unwrap();
        assert_eq!(manager.list_rivals(), [first]);
        match is_first_held {
            true => manager.handle_probe_answer(first, fixture.now + Duration::from_millis(1)),
            false => fixture.close_connection(first, CloseCause::Hangup),
        }
        assert_eq!(fixture.wait_for_answer(second), expected);
        assert_eq!(fixture.now, Duration::ZERO);
    }
}

#[test]
fn id_that_is_given_to_another_user_closes_the_former_users_connection() {
    let mut fixture = Fixture::start();
    let former = fixture.attach_writer(0, Principal::User { uid: Some(1) }, false).unwrap();
    let connection = fixture.open_connection(0, select_attachment(&former, 1), WRITABLE);
    fixture.is_metadata_down = true;
    fixture.run_command(Command::Detach(None)).unwrap();
    let attachment = Attachment { principal: Principal::User { uid: Some(2) }, ..former };
    fixture.is_metadata_down = false;
    fixture.run_command(Command::Attach { attachment, is_migration: false }).unwrap();
    assert_eq!(fixture.wait_for_answer(connection), DETACHED);
}

#[test]
fn attach_adds_a_second_writer_only_for_a_migration_between_two_gateways() {
    let mut fixture = Fixture::start();
    fixture.open_by_name(0, 1, WRITABLE);
    for is_migration in [false, true] {
        let result = fixture.attach_writer(0, SOCKET, is_migration);
        assert!(matches!(result, Err(CommandError::WriterExists(_))), "{result:?}");
    }
    let result = fixture.attach_writer(1, SOCKET, false);
    assert!(matches!(result, Err(CommandError::AttachedElsewhere(_))), "{result:?}");
    fixture.attach_writer(1, SOCKET, true).unwrap();
    let result = fixture.attach_writer(2, SOCKET, true);
    assert!(matches!(result, Err(CommandError::MigrationInProgress(_))), "{result:?}");
}

#[test]
fn sharing_is_not_revoked_while_two_gateways_have_writers() {
    let mut fixture = Fixture::start();
    fixture.run_command(Command::Share(true)).unwrap();
    fixture.attach_writer(0, SOCKET, false).unwrap();
    fixture.attach_writer(1, SOCKET, true).unwrap();
    let result = fixture.run_command(Command::Share(false));
    assert_eq!(result, Err(CommandError::WritersOnTwoGateways));
    fixture.run_command(Command::Evacuate(get_gateway_name(0))).unwrap();
    fixture.run_command(Command::Share(false)).unwrap();
}

#[test]
fn migration_keeps_both_writers_until_a_command_selects_one() {
    for kept_index in [0, 1] {
        for is_takeover in [false, true] {
            let mut fixture = Fixture::start();
            let writers = [0, 1].map(|it| fixture.attach_writer(it, SOCKET, it == 1).unwrap());
            let clients = writers.each_ref().map(|writer| select_attachment(writer, 1));
            let source = fixture.open_connection(0, clients[0].clone(), WRITABLE);
            let destination = fixture.open_connection(1, clients[1].clone(), WRITABLE);
            fixture.close_connection([source, destination][kept_index], CloseCause::Hangup);
            // Neither a job on these gateways nor one on a third replaces the disconnected writer.
            assert_eq!([0, 1].map(|it| fixture.connect_by_name(it, it as i32)), [READ_ONLY; 2]);
            assert!(matches!(fixture.connect_by_name(2, 2), Err(Refusal::InUse(_))));
            [0, 1].into_iter().for_each(|pid| fixture.exit_process(pid));
            let command = match is_takeover {
                true => Command::TakeOver(get_gateway_name(kept_index)),
                false => Command::Detach(Some(writers[1 - kept_index].id)),
            };
            fixture.run_command(command).unwrap();
            assert_eq!(fixture.wait_for_answer([destination, source][kept_index]), DETACHED);
            for (index, client) in clients.into_iter().enumerate() {
                let expected = if index == kept_index { WRITABLE } else { DETACHED };
                assert_eq!(fixture.connect_client(index, client), expected);
            }
        }
    }
}

#[test]
fn implicit_source_of_a_migration_is_not_replaced_and_resumes_no_later_than_its_end() {
    for is_takeover in [false, true] {
        let mut fixture = Fixture::start();
        fixture.add_disconnected_writer(0, 1);
        let source_id = fixture.record.attachments.iter_all().next().unwrap().id;
        fixture.attach_writer(1, SOCKET, true).unwrap();
        assert_eq!([0, 1].map(|it| fixture.connect_by_name(it, 2 + it as i32)), [READ_ONLY; 2]);
        assert_eq!(fixture.connect_by_name(1, 1), Err(Refusal::InUse(get_gateway_name(0))));
        fixture.add_disconnected_writer(0, 1);
        let command = match is_takeover {
            true => Command::TakeOver(get_gateway_name(1)),
            false => Command::Detach(Some(source_id)),
        };
        fixture.run_command(command).unwrap();
        fixture.run_command(Command::TakeOver(get_gateway_name(0))).unwrap();
        assert_eq!(fixture.connect_by_name(0, 1), FENCED);
    }
}

#[test]
fn takeover_to_a_third_gateway_ends_both_writers_of_a_migration() {
    let mut fixture = Fixture::start();
    fixture.add_disconnected_writer(0, 1);
    fixture.attach_writer(1, SOCKET, true).unwrap();
    fixture.run_command(Command::TakeOver(get_gateway_name(2))).unwrap();
    assert_eq!(fixture.connect_by_name(2, 1), FENCED);
}

#[test]
fn handover_closes_no_connection_of_a_writable_or_read_only_volume() {
    for availability in [Availability::Writable, Availability::ReadOnly] {
        let mut fixture = Fixture::start();
        fixture.availability = availability.clone();
        let connections = [0, 1].map(|gateway| {
            let attachment = fixture.attach_writer(gateway, SOCKET, gateway == 1).unwrap();
            fixture.open_connection(gateway, select_attachment(&attachment, 1), WRITABLE)
        });
        fixture.now += Duration::from_secs(1);
        fixture.managers.get_mut(&1).unwrap().set_requests_waiting(true, fixture.now);
        assert_eq!(fixture.wait_for_answer(connections[0]), WRITABLE, "{availability:?}");
        assert_eq!(fixture.record.membership.owner.unwrap().name, get_gateway_name(1));
    }
}

/// Both gateways have a connected writer, and gateway 1 owns the volume.
fn hand_over_to_destination() -> Fixture {
    let mut fixture = Fixture::start();
    for gateway in [0, 1] {
        let attachment = fixture.attach_writer(gateway, SOCKET, gateway == 1).unwrap();
        fixture.open_connection(gateway, select_attachment(&attachment, 1), WRITABLE);
    }
    for is_waiting in [true, false] {
        fixture.now += Duration::from_secs(1);
        fixture.managers.get_mut(&1).unwrap().set_requests_waiting(is_waiting, fixture.now);
        fixture.run_managers();
    }
    assert_eq!(get_owner_name(&fixture), Some(get_gateway_name(1)));
    fixture
}

fn get_owner_name(fixture: &Fixture) -> Option<mirrorvol_core::id::Name> {
    fixture.record.membership.owner.as_ref().map(|owner| owner.name.clone())
}

#[test]
fn fenced_owner_of_a_migration_is_the_first_to_acquire_the_volume_again() {
    for is_other_waiting in [false, true] {
        let mut fixture = hand_over_to_destination();
        fixture.managers.get_mut(&0).unwrap().set_requests_waiting(is_other_waiting, fixture.now);
        // The fixture runs gateway 0 first.
        let reader = fixture.build_attachment(1, SOCKET, Access::ReadOnly);
        fixture.run_command(Command::Attach { attachment: reader, is_migration: false }).unwrap();
        assert_eq!(get_owner_name(&fixture), Some(get_gateway_name(1)), "{is_other_waiting}");
    }
}

#[test]
fn gateway_of_a_migration_replaces_a_dead_owner_only_for_a_request() {
    let mut fixture = hand_over_to_destination();
    fixture.managers.remove(&1);
    fixture.notify_gateways();
    assert_eq!(get_owner_name(&fixture), Some(get_gateway_name(1)));
    fixture.managers.get_mut(&0).unwrap().set_requests_waiting(true, fixture.now);
    fixture.run_managers();
    assert_eq!(get_owner_name(&fixture), Some(get_gateway_name(0)));
}

#[test]
fn gateway_that_reaches_no_node_requests_no_handover() {
    let mut fixture = hand_over_to_destination();
    fixture.managers.get_mut(&0).unwrap().set_requests_waiting(true, fixture.now);
    for (isolated_gateway, expected) in [(Some(0), 1), (None, 0)] {
        fixture.isolated_gateway = isolated_gateway;
        fixture.now += Duration::from_secs(1);
        fixture.run_managers();
        assert_eq!(get_owner_name(&fixture), Some(get_gateway_name(expected)));
    }
}

#[test]
fn repeated_command_changes_nothing_and_a_mistyped_id_is_refused() {
    let mut fixture = Fixture::start();
    let attachment = fixture.build_attachment(0, SOCKET, Access::ReadWrite);
    for command in [
        Command::Attach { attachment: attachment.clone(), is_migration: true },
        Command::Share(true),
        Command::Share(false),
        Command::Detach(Some(attachment.id)),
        Command::Evacuate(get_gateway_name(0)),
        Command::TakeOver(get_gateway_name(1)),
    ] {
        fixture.run_command(command.clone()).unwrap();
        assert_eq!(fixture.record.apply_command(&command, true).as_ref(), Ok(&fixture.record));
    }
    let id = AttachmentId(u64::MAX);
    assert_eq!(
        fixture.run_command(Command::Detach(Some(id))),
        Err(CommandError::UnknownAttachment(id))
    );
}

#[test]
fn unconfirmed_record_can_only_lose_all_attachments() {
    let mut fixture = Fixture::start();
    fixture.run_command(Command::Share(true)).unwrap();
    let [first, _] = [(); 2].map(|()| fixture.attach_writer(0, SOCKET, false).unwrap());
    fixture.is_confirmed = false;
    assert_eq!(fixture.attach_writer(0, SOCKET, false), Err(CommandError::Unconfirmed));
    assert_eq!(
        fixture.run_command(Command::Detach(Some(first.id))),
        Err(CommandError::Unconfirmed)
    );
    fixture.run_command(Command::Detach(None)).unwrap();
    assert!(fixture.record.attachments.is_empty() && !fixture.record.attachments.is_shared());
    assert_eq!(fixture.run_command(Command::Share(true)), Err(CommandError::Unconfirmed));
}

#[test]
fn change_that_ends_no_writer_first_awaits_the_writers_gateway() {
    let mut fixture = Fixture::start();
    fixture.open_by_name(0, 1, WRITABLE);
    fixture.open_by_name(0, 2, READ_ONLY);
    let ids: Vec<_> = fixture.record.attachments.iter_all().map(|entry| entry.id).collect();
    let attachment = fixture.build_attachment(1, SOCKET, Access::ReadWrite);
    for (command, expected) in [
        (Command::Detach(Some(ids[1])), true),
        (Command::Attach { attachment, is_migration: true }, true),
        (Command::Detach(Some(ids[0])), false),
        (Command::TakeOver(get_gateway_name(1)), false),
    ] {
        let changed = fixture.record.apply_command(&command, true).unwrap();
        assert_eq!(fixture.record.needs_owner_probe(&changed).is_some(), expected, "{command:?}");
    }
}

#[test]
fn detach_of_a_migrations_idle_side_first_awaits_the_owners_gateway() {
    let mut fixture = Fixture::start();
    fixture.open_by_name(0, 1, WRITABLE);
    let destination = fixture.attach_writer(1, SOCKET, true).unwrap();
    let command = Command::Detach(Some(destination.id));
    let changed = fixture.record.apply_command(&command, true).unwrap();
    assert_eq!(fixture.record.needs_owner_probe(&changed), Some(&get_gateway_name(0)));
}

#[test]
fn detach_of_either_writer_ends_a_migration_that_has_readers() {
    for kept_index in [0, 1] {
        let mut fixture = Fixture::start();
        let writers = [0, 1].map(|index| fixture.attach_writer(index, SOCKET, index == 1).unwrap());
        for gateway in [0, 1] {
            let attachment = fixture.build_attachment(gateway, SOCKET, Access::ReadOnly);
            fixture.run_command(Command::Attach { attachment, is_migration: false }).unwrap();
        }
        fixture.run_command(Command::Detach(Some(writers[1 - kept_index].id))).unwrap();
        let gateways = fixture.record.attachments.iter_all().map(|entry| &entry.gateway);
        assert_eq!(Vec::from_iter(gateways), [&get_gateway_name(kept_index); 2]);
    }
}

#[test]
fn new_writer_does_not_end_the_ownership_while_the_metadata_store_is_full() {
    let mut fixture = Fixture::start();
    fixture.run_command(Command::Share(true)).unwrap();
    fixture.open_by_name(0, 1, WRITABLE);
    let expected = fixture.record.clone();
    fixture.is_metadata_full = true;
    assert!(fixture.connect_by_name(0, 2).is_err());
    assert_eq!(fixture.record, expected);
    fixture.is_metadata_full = false;
    fixture.open_by_name(0, 2, WRITABLE);
}

#[test]
fn new_writer_does_not_end_the_ownership_of_an_unavailable_volume() {
    let mut fixture = Fixture::start();
    fixture.run_command(Command::Share(true)).unwrap();
    fixture.open_by_name(0, 1, WRITABLE);
    let (record, availability) =
        (&mut fixture.record, Availability::Unavailable { waiting_for: Vec::new() });
    let (epoch, reason) = (record.membership.epoch, ChangeReason::Created);
    record.membership.head =
        Some(Generation::new(None, Sequence::ZERO, epoch, Vec::new(), reason, 0));
    (record.version, record.status.report.availability) =
        (record.version + 1, availability.clone());
    let manager = fixture.managers.get_mut(&0).unwrap();
    manager.handle_owner_status(record.clone().into(), availability.clone(), fixture.now);
    assert!(!manager.can_retain_connections());
    assert_eq!(fixture.connect_by_name(0, 2), Err(Refusal::Unavailable(availability)));
    assert_eq!(fixture.record.membership.epoch, epoch);
}

/// A takeover that a command interrupts has no replica left, and reports that before it closes.
#[test]
fn client_is_not_refused_because_a_successor_has_fenced_a_starting_owner() {
    let mut fixture = Fixture::start();
    let attachment = fixture.attach_writer(0, SOCKET, false).unwrap();
    fixture.availability = Availability::Starting;
    let connection = fixture.start_connection(0, select_attachment(&attachment, 1));
    let availability = Availability::Unavailable { waiting_for: Vec::new() };
    let manager = fixture.managers.get_mut(&0).unwrap();
    manager.handle_owner_status(fixture.record.clone().into(), availability, fixture.now);
    fixture.run_managers();
    fixture.availability = Availability::Writable;
    fixture.run_command(Command::Share(true)).unwrap();
    assert_eq!(fixture.wait_for_answer(connection), WRITABLE);
}
