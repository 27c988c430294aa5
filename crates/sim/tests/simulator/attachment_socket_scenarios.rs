//! Several processes on the socket of one explicit attachment.

use mirrorvol_core::attachment::{
    Client, CloseCause, Command, Principal, ProcessIdentity, WriterScope,
};

use crate::attachment_fixture::{
    FENCED, Fixture, READ_ONLY, WRITABLE, build_process, select_attachment,
};

/// Returns the clients of the processes 1, 2 and 3.
fn start_with_socket() -> (Fixture, [Client; 3]) {
    let mut fixture = Fixture::start();
    let attachment = fixture.attach_writer(0, Principal::User { uid: None }, false).unwrap();
    (fixture, [1, 2, 3].map(|pid| select_attachment(&attachment, pid)))
}

#[test]
fn interrupted_writer_excludes_other_processes_until_it_exits() {
    for is_crash in [false, true] {
        let (mut fixture, [guest, other, _]) = start_with_socket();
        let connection = fixture.open_connection(0, guest.clone(), WRITABLE);
        match is_crash {
            true => fixture.restart_gateway(0),
            false => fixture.close_connection(connection, CloseCause::Gateway),
        }
        fixture.open_connection(0, other.clone(), READ_ONLY);
        // The guest has abandoned a negotiation, and still has its unanswered writes.
        let connection = fixture.open_connection(0, guest, WRITABLE);
        fixture.close_connection(connection, CloseCause::ClientWithoutWrites);
        fixture.open_connection(0, other.clone(), READ_ONLY);
        fixture.exit_process(1);
        fixture.open_connection(0, other, WRITABLE);
    }
}

#[test]
fn writer_that_closes_its_last_connection_frees_the_socket() {
    for cause in [CloseCause::Client, CloseCause::ClientWithoutWrites, CloseCause::Hangup] {
        let (mut fixture, [first, second, _]) = start_with_socket();
        let connections = [(); 2].map(|()| fixture.open_connection(0, first.clone(), WRITABLE));
        for connection in connections {
            fixture.open_connection(0, second.clone(), READ_ONLY);
            fixture.close_connection(connection, cause);
        }
        fixture.open_connection(0, second, WRITABLE);
    }
}

#[test]
fn process_that_outlasts_sharing_does_not_write_after_the_remaining_writer() {
    for is_gateway_down in [false, true] {
        let (mut fixture, [first, second, successor]) = start_with_socket();
        fixture.run_command(Command::Share(true)).unwrap();
        fixture.open_connection(0, first.clone(), WRITABLE);
        fixture.open_connection(0, second.clone(), WRITABLE);
        if is_gateway_down {
            fixture.restart_gateway(0);
        }
        fixture.run_command(Command::Share(false)).unwrap();
        fixture.restart_gateway(0);
        if !is_gateway_down {
            fixture.open_connection(0, second.clone(), READ_ONLY);
        }
        let connection = fixture.open_connection(0, first, WRITABLE);
        fixture.close_connection(connection, CloseCause::Client);
        fixture.open_connection(0, second, READ_ONLY);
        fixture.open_connection(0, successor, WRITABLE);
    }
}

#[test]
fn writer_that_hung_up_returns_only_if_no_other_process_may_have_written() {
    for (cause, expected) in [
        (Some(CloseCause::ClientWithoutWrites), WRITABLE),
        (Some(CloseCause::Client), READ_ONLY),
        (Some(CloseCause::Hangup), READ_ONLY),
        (Some(CloseCause::Gateway), READ_ONLY),
        (None, READ_ONLY),
    ] {
        let (mut fixture, [forwarder, other, successor]) = start_with_socket();
        // A connection without writes does not show that the earlier one's were answered.
        for cause in [CloseCause::Hangup, CloseCause::ClientWithoutWrites] {
            let connection = fixture.open_connection(0, forwarder.clone(), WRITABLE);
            fixture.close_connection(connection, cause);
        }
        let connection = fixture.open_connection(0, other, WRITABLE);
        cause.inspect(|&cause| fixture.close_connection(connection, cause));
        fixture.restart_gateway(0);
        fixture.exit_process(2);
        let connection = fixture.start_connection(0, forwarder);
        assert_eq!(fixture.wait_for_answer(connection), expected, "{cause:?}");
        fixture.close_connection(connection, CloseCause::Hangup);
        fixture.open_connection(0, successor, WRITABLE);
    }
}

fn build_worker_process(pid: i32) -> ProcessIdentity {
    ProcessIdentity { parent: Some((9, 1)), ..build_process(pid) }
}

/// Returns `client` as process `pid`, which process 9 has forked.
fn build_worker(client: &Client, pid: i32) -> Client {
    let process = build_worker_process(pid);
    match client.clone() {
        Client::ByName(_) => Client::ByName(process),
        Client::ById { id, principal, .. } => {
            Client::ById { id, principal, scope: WriterScope::Process(process) }
        }
    }
}

#[test]
fn workers_of_a_forwarder_write_one_at_a_time_and_lose_the_volume_together() {
    let by_name = (Fixture::start(), Client::ByName(build_process(1)), FENCED);
    let (fixture, [client, ..]) = start_with_socket();
    for (mut fixture, successor, expected) in [by_name, (fixture, client, READ_ONLY)] {
        let first = fixture.open_connection(0, build_worker(&successor, 10), WRITABLE);
        let second = fixture.open_connection(0, build_worker(&successor, 11), READ_ONLY);
        fixture.close_connection(second, CloseCause::ClientWithoutWrites);
        fixture.close_connection(first, CloseCause::Hangup);
        fixture.exited_workers.extend([10, 11].map(build_worker_process));
        let connection = fixture.open_connection(0, build_worker(&successor, 12), WRITABLE);
        fixture.close_connection(connection, CloseCause::Hangup);
        fixture.exited_workers.push(build_worker_process(12));
        let connection = fixture.open_connection(0, successor.clone(), WRITABLE);
        fixture.close_connection(connection, CloseCause::Client);
        fixture.open_connection(0, build_worker(&successor, 13), expected);
    }
}

#[test]
fn worker_inherits_first_a_lost_attachment_and_then_that_of_the_writer() {
    for (is_replaced, expected) in [(false, WRITABLE), (true, FENCED)] {
        let (mut fixture, direct) = (Fixture::start(), Client::ByName(build_process(1)));
        let earlier_writer = fixture.open_connection(0, direct.clone(), WRITABLE);
        let reader = fixture.open_connection(0, build_worker(&direct, 10), READ_ONLY);
        fixture.close_connection(earlier_writer, CloseCause::Client);
        let writer = fixture.open_connection(0, build_worker(&direct, 11), WRITABLE);
        fixture.close_connection(reader, CloseCause::Hangup);
        fixture.close_connection(writer, CloseCause::Hangup);
        fixture.exited_workers.extend([10, 11].map(build_worker_process));
        if is_replaced {
            let successor = fixture.open_connection(0, direct.clone(), WRITABLE);
            fixture.close_connection(successor, CloseCause::Client);
        }
        fixture.open_connection(0, build_worker(&direct, 12), expected);
    }
}
