//! Validation of transmission requests.

use crate::{
    protocol::*,
    state::{CommandError, SessionParameters},
};

/// A valid command. Its range is within the export.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    /// `is_contiguous`: the reply cannot consist of several chunks.
    Read {
        is_contiguous: bool,
    },
    Write,
    WriteZeros {
        keep_allocated: bool,
    },
    BlockStatus {
        is_single_extent: bool,
    },
    /// A flush, or a command on an empty range.
    NoOperation,
    Disconnect,
}

pub fn validate_command(
    header: &RequestHeader,
    parameters: SessionParameters,
) -> Result<Command, CommandError> {
    let fail = |code, message| Err(CommandError { code, message });
    let (flags, offset, length) = (header.flags.get(), header.offset.get(), header.length.get());
    let SessionParameters { size_bytes, has_structured_replies, .. } = parameters;
    let (command, valid_flags, out_of_range_code) = match header.command.get() {
        CMD_DISC => return Ok(Command::Disconnect),
        CMD_FLUSH => (Command::NoOperation, 0, EINVAL),
        CMD_READ if has_structured_replies => {
            (Command::Read { is_contiguous: flags & CMD_FLAG_DF != 0 }, CMD_FLAG_DF, EINVAL)
        }
        CMD_READ => (Command::Read { is_contiguous: true }, 0, EINVAL),
        CMD_WRITE => (Command::Write, 0, ENOSPC),
        CMD_TRIM => (Command::WriteZeros { keep_allocated: false }, 0, EINVAL),
        CMD_WRITE_ZEROES => {
            // Zeroing transfers no data, so it always satisfies `CMD_FLAG_FAST_ZERO`.
            let command = Command::WriteZeros { keep_allocated: flags & CMD_FLAG_NO_HOLE != 0 };
            (command, CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO, ENOSPC)
        }
        CMD_BLOCK_STATUS if !parameters.has_allocation_context && parameters.bitmap_count == 0 => {
            return fail(EINVAL, format!("block status requires the context {BASE_ALLOCATION}"));
        }
        CMD_BLOCK_STATUS if length == 0 => {
            return fail(EINVAL, "block status requires a length above 0".to_owned());
        }
        CMD_BLOCK_STATUS => {
            let command = Command::BlockStatus { is_single_extent: flags & CMD_FLAG_REQ_ONE != 0 };
            (command, CMD_FLAG_REQ_ONE, EINVAL)
        }
        unknown => return fail(EINVAL, format!("unknown command {unknown}")),
    };
    if flags & !(valid_flags | CMD_FLAG_FUA) != 0 {
        return fail(EINVAL, format!("invalid flags {flags:#x} for command {}", header.command));
    }
    if parameters.is_read_only && matches!(command, Command::Write | Command::WriteZeros { .. }) {
        return fail(EPERM, "the export is read-only".to_owned());
    }
    if offset.checked_add(length.into()).is_none_or(|end| end > size_bytes) {
        let message = format!("offset {offset} + length {length} exceeds the size {size_bytes}");
        return fail(out_of_range_code, message);
    }
    let fail_too_long = |code| fail(code, format!("length {length} exceeds {MAX_PAYLOAD_BYTES}"));
    match command {
        Command::Read { .. } if length > MAX_PAYLOAD_BYTES && has_structured_replies => {
            fail_too_long(EOVERFLOW)
        }
        Command::Read { .. } | Command::Write if length > MAX_PAYLOAD_BYTES => {
            fail_too_long(EINVAL)
        }
        _ if length == 0 => Ok(Command::NoOperation),
        _ => Ok(command),
    }
}

impl RequestHeader {
    /// Returns the command for the range without its first `length_bytes`, with the same cookie.
    pub(crate) fn skip_bytes(&self, length_bytes: u64) -> Self {
        let offset = self.offset.get().wrapping_add(length_bytes).into();
        Self { offset, length: (self.length.get() - length_bytes as u32).into(), ..*self }
    }
}
