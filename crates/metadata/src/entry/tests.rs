//! Stored bytes of each format, so that a change of a type cannot silently change the format.
//!
//! Each line of a fixture is a key and its value. Never regenerate the fixture of a released format.

use mirrorvol_core::{
    attachment::{Access, Attachment, Principal, SocketState},
    counter::Epoch,
    id::AttachmentId,
    record::VolumeRecord,
};
use rmpv::{Value, decode::read_value};

use super::*;
use crate::{
    ControllerRegistration, Event, GatewayRegistration, NodeRecord, cluster::ClusterRecord,
};

/// Decodes the value as the type of its key, and encodes it again.
fn rewrite_value(key: &str, value: &[u8]) -> Result<Bytes, Error> {
    fn rewrite_as<T: Serialize + DeserializeOwned>(pair: &KeyValue) -> Result<Bytes, Error> {
        Ok(encode_value(&decode_value::<T>(pair)?.value))
    }

    let pair =
        &KeyValue { key: key.into(), value: Bytes::copy_from_slice(value), ..Default::default() };
    match key.trim_start_matches("entries/").split('/').next().unwrap() {
        "cluster" => rewrite_as::<ClusterRecord>(pair),
        "events" => rewrite_as::<Event>(pair),
        "live-controllers" => rewrite_as::<ControllerRegistration>(pair),
        "live-gateways" => rewrite_as::<GatewayRegistration>(pair),
        "nodes" => rewrite_as::<NodeRecord>(pair),
        "volumes" => rewrite_as::<VolumeRecord>(pair),
        table => panic!("table {table} has no type"),
    }
}

/// The progress of one attempt to resync. It ends with its owner, and the next attempt counts bytes.
const REMOVED_FIELDS: [&str; 2] = ["region_count", "finished_region_count"];

/// Format 5 converts these. `attachments_of_format_2_become_an_allow_list` checks the result.
const CONVERTED_PATHS: [&str; 3] = [
    r#"."migration_gateways""#,
    r#"."attachments"."entries""#,
    r#"."attachments"."rebuild_epoch""#,
];

/// Asserts that `actual` differs from `expected` only by added fields. A missing field is nil.
fn assert_fields_kept(path: &str, actual: &Value, expected: &Value) {
    match (actual, expected) {
        _ if CONVERTED_PATHS.iter().any(|suffix| path.ends_with(suffix)) => {}
        (Value::Map(_), Value::Map(fields)) => {
            let is_kept =
                |(name, _): &&(Value, _)| !REMOVED_FIELDS.contains(&name.as_str().unwrap());
            for (name, expected) in fields.iter().filter(is_kept) {
                assert_fields_kept(
                    &format!("{path}.{name}"),
                    &actual[name.as_str().unwrap()],
                    expected,
                );
            }
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            actual
                .iter()
                .zip(expected)
                .for_each(|(actual, expected)| assert_fields_kept(path, actual, expected));
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

#[test]
fn values_of_every_format_keep_all_their_fields() {
    let fixtures = [(include_str!("format-1.hex"), 1), (include_str!("format-2.hex"), 17)];
    for (fixture, header_bytes) in fixtures {
        assert!(fixture.contains("entries/volumes/"));
        for (key, text) in fixture.lines().map(|line| line.split_once(' ').unwrap()) {
            let stored = hex::decode(text).unwrap();
            let rewritten = rewrite_value(key, &stored).unwrap();
            assert_eq!(rewritten[0], 5, "the releases of formats 1 to 4 must refuse {key}");
            let pair = KeyValue { value: stored.clone().into(), ..KeyValue::default() };
            assert_eq!(rewrite_value(key, &convert_value(&pair).unwrap()).unwrap(), rewritten);
            let actual = read_value(&mut &rewritten[HEADER_BYTES..]).unwrap();
            assert_fields_kept(key, &actual, &read_value(&mut &stored[header_bytes..]).unwrap());
        }
    }
}

/// The record has an explicit attachment, a suspended process and a fenced TCP client.
#[test]
fn attachments_of_format_2_become_an_allow_list() {
    let mut lines = include_str!("format-2.hex").lines();
    let text = lines.find_map(|line| line.strip_prefix("entries/volumes/vm-0 ")).unwrap();
    let pair = KeyValue { value: hex::decode(text).unwrap().into(), ..KeyValue::default() };
    let attachments = decode_value::<VolumeRecord>(&pair).unwrap().value.attachments;
    let (gateway, principal) = ("g1".parse().unwrap(), Principal::User { uid: Some(64055) });
    let expected = Attachment {
        listed_epoch: Epoch(1),
        socket: Some(SocketState::Listening { address: "/s".into() }),
        ..Attachment::new(AttachmentId(1), gateway, principal, Access::ReadWrite)
    };
    assert_eq!(Vec::from_iter(attachments.iter_all()), [&expected]);
    assert!(attachments.is_shared() && attachments.is_converted && !attachments.is_migrating());
}

#[test]
fn later_format_and_truncated_value_are_refused() {
    let mut value = encode_value(&ClusterRecord::default()).to_vec();
    for length in 0..value.len() {
        assert!(rewrite_value("cluster", &value[..length]).is_err(), "length={length}");
    }
    value[0] = Format::NEWEST.0 + 1;
    let message = rewrite_value("cluster", &value).unwrap_err().to_string();
    assert!(message.contains(&format!("format version is {}", value[0])), "{message}");
}

#[test]
fn snapshot_that_format_2_marks_as_damaged_stays_damaged() {
    let build_map = |fields: Vec<(&str, Value)>| {
        Value::Map(fields.into_iter().map(|(name, value)| (name.into(), value)).collect())
    };
    let build_snapshot = |epoch: u64| {
        let integers = ["id", "size_bytes", "created_millis", "epoch"].map(|it| (it, epoch.into()));
        build_map([integers.to_vec(), vec![("name", format!("s{epoch}").into())]].concat())
    };
    let stored = build_map(vec![
        ("requests", Value::Array(Vec::new())),
        ("published", Value::Array(vec![build_snapshot(4), build_snapshot(5)])),
        ("is_reclaiming", false.into()),
        ("damaged_epoch", 5.into()),
        ("is_unconfirmed", false.into()),
    ]);
    let mut bytes = Vec::new();
    rmpv::encode::write_value(&mut bytes, &stored).unwrap();
    let list: mirrorvol_core::snapshot::SnapshotList = rmp_serde::from_slice(&bytes).unwrap();
    assert_eq!(Vec::from_iter(list.published.iter().map(|it| list.is_damaged(it))), [true, false]);
    assert!(list.has_work(), "an owner must move the damage to the directory");
}

#[test]
fn header_has_the_lowest_format_that_can_hold_the_value() {
    use mirrorvol_core::format::{ActiveFormat, Feature, Gated};

    let gated: Gated<u8> =
        ActiveFormat::new(Format(6)).gate_value(Feature::UnloggedInstalls, 1).unwrap();
    assert_eq!([Some(gated), None].map(|field| encode_value(&field)[0]), [6, 5]);
    let later: Gated<u8, 7> = rmp_serde::from_slice(&[1]).unwrap();
    assert_eq!([encode_value(&(later, gated))[0], encode_value(&(gated, later))[0]], [7, 7]);
}
