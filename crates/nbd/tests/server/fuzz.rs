//! Mutates valid sessions. The server must end each one without a panic, a hang or a leak, and the
//! export panics on any request outside its range.

use std::sync::Arc;

use fastrand::Rng;
use mirrorvol_nbd::protocol::*;
use tokio::io::{self, AsyncWriteExt};

use crate::{client::*, export::*};

fn generate_session(random: &mut Rng) -> Vec<u8> {
    let mut bytes = Vec::new();
    let context_request = encode_context_request(DISK, &["base:", BASE_ALLOCATION]);
    let options = [
        (OPT_LIST, Vec::new()),
        (random.u32(8..16), vec![0; random.usize(..20)]),
        (OPT_STRUCTURED_REPLY, Vec::new()),
        (OPT_LIST_META_CONTEXT, context_request.clone()),
        (OPT_SET_META_CONTEXT, context_request),
        (OPT_INFO, encode_info_request(BUSY)),
    ];
    for (option, data) in options.into_iter().filter(|_| random.u8(..4) > 0) {
        bytes.extend(encode_option(option, &data));
    }
    bytes.extend(encode_option(OPT_GO, &encode_info_request(DISK)));
    for cookie in 0..20 {
        let command = random.choice([0, 1, 3, 4, 5, 6, 7]).unwrap();
        let flags = random.choice([0, 0, 0, 0, 1, 2, 4, 8, 16]).unwrap();
        let base = random.choice([0, 0, SIZE_BYTES - 100, u64::MAX - 100]).unwrap();
        let length = random.u32(..100);
        bytes.extend(encode_request(command, flags, cookie, base + random.u64(..=100), length));
        if command == CMD_WRITE {
            bytes.extend((0..length).map(|_| random.u8(..)));
        }
    }
    bytes.extend(encode_request(CMD_DISC, 0, 0, 0, 0));
    bytes
}

#[tokio::test(start_paused = true)]
async fn mutated_sessions_end_cleanly() {
    let fixture = Arc::<Fixture>::default();
    let mut failure_count = 0;
    for seed in 0..5000 {
        let mut random = Rng::with_seed(seed);
        let mut bytes = generate_session(&mut random);
        let mutation_count = random.usize(..4);
        for _ in 0..mutation_count {
            let index = random.usize(..bytes.len());
            match random.u8(..5) {
                0 => bytes.truncate(index + 1),
                1 => bytes.insert(index, random.u8(..)),
                2 => bytes[index] = 0xff,
                _ => bytes[index] ^= 1 << random.u8(..8),
            }
        }
        let RawClient { mut stream, server_task } = RawClient::connect(&fixture, 3).await;
        // Short writes make the server decode at arbitrary boundaries. It may close at any point.
        for part in bytes.chunks(random.usize(1..200)) {
            stream.write_all(part).await.ok();
            tokio::task::yield_now().await;
        }
        stream.shutdown().await.unwrap();
        io::copy(&mut stream, &mut io::sink()).await.unwrap();
        let result = server_task.await.unwrap_or_else(|panic| panic!("seed {seed}: {panic}"));
        assert!(mutation_count > 0 || result.is_ok(), "seed {seed}: {result:?}");
        assert_eq!(fixture.server.get_reserved_bytes(), 0, "seed {seed}");
        failure_count += usize::from(result.is_err());
    }
    assert!((1000..4000).contains(&failure_count), "{failure_count} sessions failed");
}
