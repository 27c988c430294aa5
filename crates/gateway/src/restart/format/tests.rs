use mirrorvol_nbd::state::*;

use super::*;

fn list_sample_messages() -> Vec<Message> {
    let parse_name = |text: &str| text.parse::<Name>().unwrap();
    let process = ProcessState { boot_id: "boot".into(), pid: 11, start_ticks: 12 };
    let build_connection = |export, phase| {
        let (input, output) = (b"input"[..].into(), b"output"[..].into());
        let frontend = FrontendState::Nbd(ConnectionState { phase, input, output });
        let role = SocketRole::Connection { export, frontend };
        Message::Socket(SocketState { attachment: Some(AttachmentId(4)), role }.into())
    };
    let negotiation = Phase::Negotiation(NegotiationState {
        client_flags: Some(3),
        has_structured_replies: true,
        contexts: ContextSelection {
            export_name: "vm@b".into(),
            has_allocation: true,
            bitmap_names: vec!["a".into()],
        },
    });
    let transmission = Phase::Transmission(TransmissionState {
        parameters: SessionParameters {
            size_bytes: 1 << 40,
            is_read_only: false,
            has_structured_replies: true,
            has_allocation_context: false,
            bitmap_count: 1,
        },
        has_writes: true,
        next_error: Some(CommandError { code: 28, message: "full".into() }),
    });
    let build_volume = |client| {
        ExportState::Volume(VolumeState {
            name: parse_name("vm"),
            volume_id: VolumeId(5),
            attachment_id: AttachmentId(6),
            open_index: 7,
            client,
            is_writer: true,
            follows_interruption: false,
        })
    };
    let exports = [
        build_volume(ClientState::ByName { process: process.clone() }),
        build_volume(ClientState::ById { owner_uid: Some(8), process: Some(process.clone()) }),
        ExportState::Snapshot(SnapshotState {
            volume: parse_name("vm"),
            volume_id: VolumeId(5),
            name: parse_name("b"),
            id: SnapshotId(10),
            base_ids: vec![SnapshotId(9)],
            process: Some(process),
            has_interruption: true,
        }),
    ];
    let settings = FixedSettings {
        name: parse_name("gateway"),
        state_dir: "/state".into(),
        nbd_socket: Some("/nbd.sock".into()),
        nbd_address: Some(([127, 0, 0, 1], 10809).into()),
        metrics_address: None,
    };
    let listener = SocketState { attachment: None, role: SocketRole::Listener { inode: 3 } };
    let mut messages = vec![
        Message::Restart { program: "/mirrorvol".into() },
        Message::Started { pid: 2 },
        Message::Ready { state_versions: vec![1], settings },
        Message::Begin { state_version: 1, socket_count: 5 },
        Message::Accepted,
        Message::Released,
        Message::Finished,
        Message::Failed { reason: "reason".into() },
        Message::Socket(listener.into()),
        build_connection(None, negotiation),
    ];
    messages.extend(exports.map(|export| build_connection(Some(export), transmission.clone())));
    // Its fields are private.
    let device = serde_json::json!({
        "is_read_only": true,
        "reported_size_bytes": 4096,
        "may_have_migrated": true,
        "messages": [{"request": 12, "payload": [1, 0, 0, 0, 0, 0, 0, 0], "descriptor_count": 1}],
    });
    let frontend = FrontendState::VhostUser(serde_json::from_value(device).unwrap());
    let (attachment, role) =
        (Some(AttachmentId(1)), SocketRole::Connection { export: None, frontend });
    messages
        .extend([Message::Socket(SocketState { attachment, role }.into()), Message::Descriptor]);
    messages
}

#[test]
fn messages_match_the_fixture_in_both_directions() {
    let encode_line = |message| {
        let bytes = rmp_serde::to_vec_named(message).unwrap();
        bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>() + "\n"
    };
    let decode_line = |line: &str| {
        let decode_byte = |index| u8::from_str_radix(&line[index..index + 2], 16).unwrap();
        let bytes: Vec<_> = (0..line.len()).step_by(2).map(decode_byte).collect();
        rmp_serde::from_slice::<Message>(&bytes).unwrap()
    };
    let (fixture, messages) = (include_str!("version-1.hex"), list_sample_messages());
    let encoded: String = messages.iter().map(encode_line).collect();
    assert!(encoded == fixture, "the encoding has changed to:\n{encoded}");
    assert_eq!(fixture.lines().map(decode_line).collect::<Vec<_>>(), messages);
}
