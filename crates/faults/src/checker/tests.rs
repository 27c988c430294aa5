use fastrand::Rng;

use super::{ViolationKind::*, *};
use crate::history::Content::{Invalid, Write, Zeros};

fn build_request(operation: Operation, interval: Range<Time>, content: Option<Content>) -> Request {
    Request {
        volume_index: 0,
        gateway_index: 0,
        connection_id: 0,
        operation,
        sectors: 7..9,
        start: interval.start,
        end: interval.end,
        error: None,
        contents: content.into_iter().map(|content| (content, 2)).collect(),
    }
}

fn build_write(interval: Range<Time>) -> Request {
    build_request(Operation::Write, interval, None)
}

fn build_failed_write(interval: Range<Time>) -> Request {
    Request { error: Some("errno 5".into()), ..build_write(interval) }
}

fn build_trim(interval: Range<Time>) -> Request {
    build_request(Operation::Trim, interval, None)
}

fn build_read(interval: Range<Time>, content: Content) -> Request {
    build_request(Operation::Read, interval, Some(content))
}

fn find_violation(requests: &[Request]) -> Option<ViolationKind> {
    let events: Vec<_> = requests.iter().cloned().map(Event::Request).collect();
    check_history(&events).err().map(|violation| violation.kind)
}

#[test]
fn wrong_histories_are_rejected() {
    let (first, second) = (build_write(1..2), build_write(3..4));
    let cases = [
        (vec![first.clone(), build_read(5..6, Zeros)], LostWrite),
        (vec![build_trim(1..2), second.clone(), build_read(5..6, Zeros)], LostWrite),
        (vec![first.clone(), second.clone(), build_read(5..6, Write(1))], StaleRead),
        (vec![first.clone(), build_trim(3..4), build_read(5..6, Write(1))], StaleRead),
        (vec![first, build_read(5..6, Invalid)], UnwrittenData),
        (vec![build_read(1..2, Write(3)), second], UnwrittenData),
        (
            vec![build_failed_write(1..2), build_write(3..4), build_read(5..6, Write(1))],
            LateFailedWrite,
        ),
    ];
    for (requests, expected) in cases {
        assert_eq!(find_violation(&requests), Some(expected), "{requests:#?}");
    }
}

#[test]
fn failed_write_may_appear_late_or_never() {
    let requests = [build_failed_write(1..2), build_read(3..4, Zeros), build_read(5..6, Write(1))];
    assert_eq!(find_violation(&requests), None);
    assert_eq!(find_violation(&requests[..2]), None);
}

#[test]
fn failed_write_that_was_read_never_disappears() {
    // The connections of the failed write, of its read, and of the read of the older data.
    for connection_ids in [[0, 0, 1], [1, 1, 2], [0, 1, 1], [0, 1, 2], [1, 2, 1]] {
        let mut requests = vec![
            build_write(1..2),
            build_failed_write(3..4),
            build_read(5..6, Write(3)),
            build_read(7..8, Write(1)),
        ];
        for (request, connection_id) in requests[1..].iter_mut().zip(connection_ids) {
            request.connection_id = connection_id;
        }
        assert_eq!(find_violation(&requests), Some(StaleRead), "{connection_ids:?}");
    }
}

#[test]
fn failed_write_of_up_to_256_kib_that_was_read_in_one_sector_is_in_all() {
    let read_sector = |interval, index, content| Request {
        sectors: index..index + 1,
        ..build_read(interval, content)
    };
    for (sector_count, second_interval, expected) in
        [(512, 8..9, Some(TornWrite)), (513, 8..9, None), (512, 6..9, None)]
    {
        for old_content in [Zeros, Write(1)] {
            let mut requests = vec![
                Request { sectors: 1..1 + sector_count, ..build_failed_write(3..4) },
                read_sector(5..7, 1, Write(3)),
                read_sector(second_interval.clone(), 8, old_content),
            ];
            requests.extend((old_content != Zeros).then(|| build_write(1..2)));
            assert_eq!(find_violation(&requests), expected, "{requests:#?}");
        }
    }
}

#[test]
fn sector_of_another_index_or_volume_is_invalid() {
    let write = build_write(1..2);
    let decode = |mut read: Request| {
        read.decode_contents(&write.generate_data());
        read.contents
    };
    let read = build_request(Operation::Read, 3..4, None);
    assert_eq!(decode(read.clone()), [(Write(1), 2)]);
    assert_eq!(decode(Request { sectors: 8..10, ..read.clone() }), [(Invalid, 2)]);
    assert_eq!(decode(Request { volume_index: 1, ..read }), [(Invalid, 2)]);
}

#[test]
fn success_during_required_refusal_is_rejected() {
    let check_refusal = |volume_index| {
        let refusal = Event::RequiredRefusal { volume_index, interval: 1..4 };
        check_history(&[refusal, Event::Request(build_read(2..3, Zeros))])
    };
    assert_eq!(check_refusal(0).unwrap_err().kind, MissingRefusal);
    assert!(check_refusal(1).is_ok(), "another volume's refusal must not apply");
}

#[test]
fn only_the_short_timeout_may_fail_a_request_during_planned_restarts() {
    let find_violation = |error: &str, short_timeout_gateway_index, interval| {
        let service = Event::RequiredService { interval, short_timeout_gateway_index };
        let request = Request { error: Some(error.into()), ..build_write(2..3) };
        check_history(&[service, Event::Request(request)]).err().map(|violation| violation.kind)
    };
    assert_eq!(find_violation(DISCONNECTION_ERROR, 0, 1..4), Some(InterruptedService));
    assert_eq!(find_violation("errno 5", 1, 1..4), Some(InterruptedService));
    assert_eq!(find_violation("errno 5", 0, 1..4), None);
    assert_eq!(find_violation(DISCONNECTION_ERROR, 0, 4..5), None);
}

/// The definition: tries every order that respects real time.
fn is_linearizable(requests: &[&Request], content: Content) -> bool {
    let is_first = |request: &Request| requests.iter().all(|other| other.end > request.start);
    requests.is_empty()
        || (0..requests.len()).filter(|index| is_first(requests[*index])).any(|index| {
            let mut rest = requests.to_vec();
            let request = rest.remove(index);
            match request.operation {
                Operation::Read => {
                    request.get_content(7) == content && is_linearizable(&rest, content)
                }
                Operation::Write => is_linearizable(&rest, Write(request.start)),
                _ => is_linearizable(&rest, Zeros),
            }
        })
}

/// With zero writes the checker may accept too much, but must never reject a legal history.
#[test]
fn verdict_matches_exhaustive_search() {
    let (mut random, mut verdict_counts) = (Rng::with_seed(1), [0; 2]);
    for iteration in 0..40_000 {
        let has_trims = iteration % 2 == 0;
        let mut times: Vec<Time> = (1..=14).collect();
        random.shuffle(&mut times);
        let (mut requests, mut contents) = (Vec::new(), vec![Zeros]);
        for (index, pair) in times.chunks(2).enumerate() {
            let interval = pair[0].min(pair[1])..pair[0].max(pair[1]);
            requests.push(if index >= 3 {
                build_read(interval, contents[random.usize(..contents.len())])
            } else if has_trims && random.bool() {
                build_trim(interval)
            } else {
                contents.push(Write(interval.start));
                build_write(interval)
            });
        }
        let expected = is_linearizable(&requests.iter().collect::<Vec<_>>(), Zeros);
        let actual = find_violation(&requests).is_none();
        assert!(actual == expected || has_trims && actual, "expected={expected}: {requests:#?}");
        verdict_counts[usize::from(actual)] += 1;
    }
    assert!(verdict_counts.iter().all(|count| *count > 5000), "verdict_counts={verdict_counts:?}");
}

#[test]
fn failed_trim_that_alone_explains_zeros_in_one_sector_is_in_all() {
    let read_sector = |interval, index, content| Request {
        sectors: index..index + 1,
        ..build_read(interval, content)
    };
    let build_failed_trim =
        |interval| Request { error: Some("errno 5".into()), ..build_trim(interval) };
    let mut requests = vec![
        build_write(1..2),
        build_failed_trim(3..4),
        read_sector(7..8, 7, Zeros),
        read_sector(9..10, 8, Write(1)),
    ];
    assert_eq!(find_violation(&requests), Some(TornWrite));
    requests.push(Request { sectors: 7..8, ..build_failed_trim(5..6) });
    assert_eq!(find_violation(&requests), None);
}
