//! Several processes on the socket of one explicit attachment.

use mirrorvol_core::attachment::{Client, CloseCause, Command, Principal};

use crate::attachment_fixture::{Fixture, READ_ONLY, WRITABLE, select_attachment};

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
