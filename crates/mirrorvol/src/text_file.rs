//! The text files that operators write: configuration files, cluster files and lists.

use std::{fs::File, io::Read, path::Path};

use anyhow::{Result, ensure};

/// Holds the manifest of a local cluster with 3,000 nodes several times.
const MAX_FILE_BYTES: u64 = 16 << 20;
const MAX_QUOTATION_CHARACTERS: usize = 1000;

/// Reads UTF-8, or the encoding that a byte order mark selects.
pub fn read_text_file(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "expected a text file of at most {} MiB",
        MAX_FILE_BYTES >> 20
    );
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed && !text.contains('\0'), "expected a text file in UTF-8");
    Ok(text.into_owned())
}

/// Bounds the message of a parser's `error`, which can quote a line or a value of any length.
pub fn truncate_error(error: impl Into<anyhow::Error>) -> anyhow::Error {
    let message = format!("{:#}", error.into());
    let truncate_line = |line| console::truncate_str(line, MAX_QUOTATION_CHARACTERS, "...");
    anyhow::Error::msg(message.lines().take(8).map(truncate_line).collect::<Vec<_>>().join("\n"))
}
