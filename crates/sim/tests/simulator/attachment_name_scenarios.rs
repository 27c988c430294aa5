//! Processes that open a volume by name, and so get implicit attachments.

use std::time::Duration;

use mirrorvol_core::{
    attachment::{Client, CloseCause, Command, Principal, Refusal},
    record::Availability,
};

use crate::attachment_fixture::{
    FENCED, Fixture, READ_ONLY, WRITABLE, build_process, build_volume, get_gateway_name,
};

#[test]
fn only_an_announced_end_frees_a_process_from_its_attachment() {
    for (cause, expected_successor, expected_return) in [
        (CloseCause::Client, WRITABLE, READ_ONLY),
        (CloseCause::ClientWithoutWrites, WRITABLE, READ_ONLY),
        (CloseCause::Hangup, WRITABLE, FENCED),
        (CloseCause::Gateway, READ_ONLY, WRITABLE),
    ] {
        let mut fixture = Fixture::start();
        let connection = fixture.open_by_name(0, 1, WRITABLE);
        fixture.close_connection(connection, cause);
        assert_eq!(fixture.connect_by_name(0, 2), expected_successor, "cause={cause:?}");
        assert_eq!(fixture.connect_by_name(0, 1), expected_return, "cause={cause:?}");
    }
}

#[test]
fn replaced_writer_is_refused_by_every_gateway_after_its_successor_has_left() {
    for (gateway, cause) in [(0, CloseCause::Client), (1, CloseCause::ClientWithoutWrites)] {
        let mut fixture = Fixture::start();
        fixture.add_disconnected_writer(0, 1);
        let successor = fixture.open_by_name(gateway, 2, WRITABLE);
        fixture.close_connection(successor, cause);
        fixture.restart_gateway(0);
        assert_eq!([0, 1, 2].map(|it| fixture.connect_by_name(it, 1)), [FENCED; 3]);
    }
}

#[test]
fn writer_that_an_explicit_attachment_replaces_is_refused_and_not_made_a_reader() {
    let mut fixture = Fixture::start();
    fixture.add_disconnected_writer(0, 1);
    fixture.attach_writer(0, Principal::User { uid: None }, false).unwrap();
    assert_eq!(fixture.connect_by_name(0, 1), FENCED);
}

#[test]
fn disconnected_writer_is_replaced_only_by_a_new_process() {
    let mut fixture = Fixture::start();
    let writer = fixture.open_by_name(0, 1, WRITABLE);
    let reader = fixture.open_by_name(0, 2, READ_ONLY);
    fixture.close_connection(writer, CloseCause::Hangup);
    fixture.close_connection(reader, CloseCause::Hangup);
    assert_eq!(fixture.connect_by_name(0, 2), READ_ONLY);
    fixture.add_disconnected_writer(0, 1);
    assert_eq!(fixture.connect_by_name(0, 3), WRITABLE);
    assert_eq!([1, 2].map(|pid| fixture.connect_by_name(0, pid)), [FENCED, READ_ONLY]);
}

#[test]
fn end_after_an_interruption_counts_only_on_a_connection_that_has_written() {
    for (cause, expected) in
        [(CloseCause::Client, READ_ONLY), (CloseCause::ClientWithoutWrites, FENCED)]
    {
        for is_concurrent in [false, true] {
            let mut fixture = Fixture::start();
            let earlier = is_concurrent.then(|| fixture.open_by_name(0, 1, WRITABLE));
            fixture.add_disconnected_writer(0, 1);
            let last = earlier.unwrap_or_else(|| fixture.open_by_name(0, 1, WRITABLE));
            fixture.close_connection(last, cause);
            assert_eq!(fixture.connect_by_name(0, 2), WRITABLE);
            assert_eq!(fixture.connect_by_name(0, 1), expected, "{cause:?} {is_concurrent}");
        }
    }
}

#[test]
fn idle_writer_outlasts_a_restart_of_its_gateway_until_it_exits() {
    let mut fixture = Fixture::start();
    fixture.open_by_name(0, 1, WRITABLE);
    fixture.restart_gateway(0);
    let reader = fixture.open_by_name(0, 2, READ_ONLY);
    fixture.close_connection(reader, CloseCause::ClientWithoutWrites);
    assert_eq!(fixture.connect_by_name(1, 3), Err(Refusal::InUse(get_gateway_name(0))));
    fixture.exit_process(1);
    assert!(fixture.record.attachments.is_empty());
    assert_eq!(fixture.connect_by_name(1, 3), WRITABLE);
}

#[test]
fn connection_keeps_the_attachment_of_an_exited_process() {
    let mut fixture = Fixture::start();
    let connection = fixture.open_by_name(0, 1, WRITABLE);
    fixture.exit_process(1);
    assert_eq!(fixture.connect_by_name(0, 2), READ_ONLY);
    assert_eq!(fixture.wait_for_answer(connection), WRITABLE);
}

#[test]
fn writer_of_an_unregistered_gateway_is_replaced_at_once_only_after_a_lease_expiry() {
    for (is_owner, expected_seconds) in [(true, 0), (false, 3)] {
        let mut fixture = Fixture::start();
        let connection = fixture.open_by_name(0, 1, WRITABLE);
        if !is_owner {
            fixture.close_connection(connection, CloseCause::Gateway);
        }
        fixture.managers.remove(&0);
        assert_eq!(fixture.connect_by_name(1, 2), WRITABLE);
        assert_eq!(fixture.now.as_secs(), expected_seconds);
        fixture.restart_gateway(0);
        assert_eq!(fixture.connect_by_name(0, 1), FENCED);
    }
}

#[test]
fn process_moves_its_attachment_between_the_gateways_of_its_host() {
    let mut fixture = Fixture::start();
    for gateway in [0, 1, 0] {
        fixture.add_disconnected_writer(gateway, 1);
        assert_eq!(fixture.record.attachments.iter_all().count(), 1);
    }
    fixture.open_by_name(0, 1, WRITABLE);
    assert_eq!(fixture.connect_by_name(1, 1), Err(Refusal::InUse(get_gateway_name(0))));
}

#[test]
fn interrupted_clients_reach_no_later_volume_of_the_name() {
    let mut fixture = Fixture::start();
    let connections = [fixture.open_by_name(0, 1, WRITABLE), fixture.open_by_name(0, 2, READ_ONLY)];
    connections.into_iter().for_each(|it| fixture.close_connection(it, CloseCause::Hangup));
    fixture.record = build_volume(2);
    assert_eq!([1, 2, 3].map(|pid| fixture.connect_by_name(0, pid)), [FENCED, FENCED, WRITABLE]);
}

#[test]
fn takeover_is_reversible_until_another_client_attaches() {
    for (has_successor, expected) in [(false, WRITABLE), (true, FENCED)] {
        let mut fixture = Fixture::start();
        let connection = fixture.open_by_name(0, 1, WRITABLE);
        fixture.run_command(Command::TakeOver(get_gateway_name(1))).unwrap();
        assert_eq!(fixture.wait_for_answer(connection), FENCED);
        assert_eq!(fixture.connect_by_name(0, 1), Err(Refusal::Reserved(get_gateway_name(1))));
        if has_successor {
            fixture.open_by_name(1, 2, WRITABLE);
        }
        fixture.run_command(Command::TakeOver(get_gateway_name(0))).unwrap();
        assert_eq!(fixture.connect_by_name(0, 1), expected);
    }
}

#[test]
fn process_continues_through_the_gateway_of_a_takeover() {
    let mut fixture = Fixture::start();
    fixture.open_by_name(0, 1, WRITABLE);
    fixture.run_command(Command::TakeOver(get_gateway_name(1))).unwrap();
    assert_eq!(fixture.connect_by_name(1, 1), WRITABLE);
}

#[test]
fn reservation_refuses_new_clients_only_while_its_gateway_is_live() {
    let mut fixture = Fixture::start();
    fixture.open_by_name(0, 1, WRITABLE);
    fixture.run_command(Command::TakeOver(get_gateway_name(1))).unwrap();
    let reserved = Err(Refusal::Reserved(get_gateway_name(1)));
    assert_eq!(fixture.connect_by_name(0, 2), reserved);
    fixture.managers.remove(&1);
    assert_eq!(fixture.connect_by_name(0, 1), reserved);
    assert_eq!([2, 1].map(|pid| fixture.connect_by_name(0, pid)), [WRITABLE, FENCED]);
    assert_eq!(fixture.record.membership.reserved_gateway, None);
}

#[test]
fn end_of_sharing_keeps_only_the_oldest_connected_writer() {
    let mut fixture = Fixture::start();
    fixture.run_command(Command::Share(true)).unwrap();
    fixture.add_disconnected_writer(0, 1);
    let connections = [2, 3].map(|pid| fixture.open_by_name(0, pid, WRITABLE));
    fixture.add_disconnected_writer(0, 1);
    fixture.run_command(Command::Share(false)).unwrap();
    assert_eq!(connections.map(|it| fixture.wait_for_answer(it)), [WRITABLE, FENCED]);
    assert_eq!([1, 3].map(|pid| fixture.connect_by_name(0, pid)), [FENCED; 2]);
}

#[test]
fn reader_raises_the_epoch_only_when_a_command_detaches_it() {
    let mut fixture = Fixture::start();
    let writer = fixture.open_by_name(0, 1, WRITABLE);
    let epoch = fixture.record.membership.epoch;
    let [first, second] = [2, 3].map(|pid| fixture.open_by_name(0, pid, READ_ONLY));
    fixture.close_connection(first, CloseCause::ClientWithoutWrites);
    assert_eq!(fixture.record.membership.epoch, epoch);
    let id = fixture.record.attachments.iter_all().last().unwrap().id;
    fixture.run_command(Command::Detach(Some(id))).unwrap();
    assert!(fixture.record.attachments.get_epoch() > epoch);
    assert_eq!([writer, second].map(|it| fixture.wait_for_answer(it)), [WRITABLE, FENCED]);
}

#[test]
fn attached_process_is_still_admitted_when_the_table_is_full() {
    let mut fixture = Fixture::start();
    let refusal = (0..).find_map(|pid| fixture.connect_by_name(0, pid).err());
    assert_eq!(refusal, Some(Refusal::TooManyAttachments));
    assert_eq!([0, 1].map(|pid| fixture.connect_by_name(0, pid)), [WRITABLE, READ_ONLY]);
}

#[test]
fn only_an_attached_process_connects_while_etcd_is_down() {
    let mut fixture = Fixture::start();
    let connection = fixture.open_by_name(0, 1, WRITABLE);
    fixture.is_metadata_down = true;
    fixture.close_connection(connection, CloseCause::Hangup);
    assert_eq!(fixture.connect_by_name(0, 2), Err(Refusal::Metadata("timeout".into())));
    assert_eq!(fixture.connect_by_name(0, 1), WRITABLE);
}

#[test]
fn ended_attachment_is_not_used_again_before_its_end_is_recorded() {
    let mut fixture = Fixture::start();
    let first = fixture.open_by_name(0, 1, WRITABLE);
    let former_id = fixture.record.attachments.iter_all().next().unwrap().id;
    fixture.is_metadata_down = true;
    fixture.close_connection(first, CloseCause::Client);
    let second = fixture.start_connection(0, Client::ByName(build_process(1)));
    fixture.now += Duration::from_secs(5);
    fixture.run_managers();
    assert!(fixture.is_waiting(second));
    fixture.is_metadata_down = false;
    assert_eq!(fixture.wait_for_answer(second), WRITABLE);
    assert_eq!(fixture.record.attachments.find_by_id(former_id), None);
}

#[test]
fn new_writer_is_listed_only_after_the_nodes_have_confirmed_the_record() {
    let mut fixture = Fixture::start();
    fixture.add_disconnected_writer(0, 1);
    let list = fixture.record.attachments.build_list();
    let availability = Availability::Unavailable { waiting_for: Vec::new() };
    (fixture.is_confirmed, fixture.availability) = (false, availability.clone());
    assert_eq!(fixture.connect_by_name(0, 2), Err(Refusal::Unavailable(availability)));
    assert_eq!(fixture.record.attachments.build_list(), list);
    fixture.availability = Availability::Writable;
    assert_eq!(fixture.connect_by_name(0, 2), WRITABLE);
}

#[test]
fn sharing_does_not_let_a_writer_outlast_its_successor_after_a_takeover() {
    for is_shared_first in [true, false] {
        let mut fixture = Fixture::start();
        fixture.run_command(Command::Share(is_shared_first)).unwrap();
        fixture.open_by_name(0, 1, WRITABLE);
        fixture.run_command(Command::TakeOver(get_gateway_name(1))).unwrap();
        fixture.run_command(Command::Share(true)).unwrap();
        let successor = fixture.open_by_name(1, 2, WRITABLE);
        fixture.close_connection(successor, CloseCause::Client);
        assert_eq!(
            [0, 1].map(|it| fixture.connect_by_name(it, 1)),
            [FENCED; 2],
            "{is_shared_first}"
        );
    }
}
