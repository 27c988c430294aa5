//! Decoding of negotiation options.

use crate::{context::ContextQueries, protocol::*};

/// Longer option data is read and discarded.
pub const MAX_OPTION_BYTES: u32 = 64 << 10;

#[derive(Debug, PartialEq)]
pub enum ClientOption<'a> {
    Abort,
    List,
    StartTls,
    Info { name: &'a str },
    Go { name: &'a str },
    StructuredReply,
    MetaContext(ContextQueries<'a>),
}

/// An error that the server reports to the client before the negotiation continues.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum OptionError {
    #[error("option {0} is not supported")]
    Unsupported(u32),
    #[error("the option's data exceeds {MAX_OPTION_BYTES} bytes")]
    TooLong,
    #[error("the option's data is shorter than its length fields require")]
    Truncated,
    #[error("the option's data has {0} unexpected trailing bytes")]
    TrailingBytes(usize),
    #[error("a string in the option's data is not UTF-8")]
    InvalidString,
    #[error("this address requires TLS with a client certificate; use an nbds:// URI")]
    TlsRequired,
    #[error("this address does not offer TLS")]
    TlsUnavailable,
    #[error("TLS is already active")]
    TlsActive,
    #[error("metadata contexts require structured replies")]
    StructuredRepliesRequired,
    #[error(transparent)]
    Refused(#[from] crate::Refusal),
}

impl OptionError {
    pub fn get_reply_type(&self) -> u32 {
        match self {
            Self::Unsupported(_) => REP_ERR_UNSUP,
            Self::TooLong => REP_ERR_TOO_BIG,
            Self::TlsRequired => REP_ERR_TLS_REQD,
            Self::Refused(crate::Refusal::NotFound(_)) => REP_ERR_UNKNOWN,
            Self::Refused(crate::Refusal::Denied(_) | crate::Refusal::Unavailable(_))
            | Self::TlsUnavailable => REP_ERR_POLICY,
            Self::Truncated
            | Self::TrailingBytes(_)
            | Self::InvalidString
            | Self::TlsActive
            | Self::StructuredRepliesRequired => REP_ERR_INVALID,
        }
    }
}

/// Decodes any option but `OPT_EXPORT_NAME`. `data` is `None` if it was too long.
pub fn decode_option(option: u32, data: Option<&[u8]>) -> Result<ClientOption<'_>, OptionError> {
    let open_decoder = || data.map(Decoder).ok_or(OptionError::TooLong);
    let decode_empty = |decoded| open_decoder()?.expect_end().map(|()| decoded);
    match option {
        OPT_ABORT => Ok(ClientOption::Abort),
        OPT_LIST => decode_empty(ClientOption::List),
        OPT_STARTTLS => decode_empty(ClientOption::StartTls),
        OPT_STRUCTURED_REPLY => decode_empty(ClientOption::StructuredReply),
        OPT_INFO => Ok(ClientOption::Info { name: open_decoder()?.decode_info_request()? }),
        OPT_GO => Ok(ClientOption::Go { name: open_decoder()?.decode_info_request()? }),
        OPT_LIST_META_CONTEXT | OPT_SET_META_CONTEXT => {
            let (export_name, queries) = open_decoder()?.decode_context_request()?;
            let is_listing = option == OPT_LIST_META_CONTEXT;
            Ok(ClientOption::MetaContext(ContextQueries { export_name, queries, is_listing }))
        }
        _ => Err(OptionError::Unsupported(option)),
    }
}

struct Decoder<'a>(&'a [u8]);

impl<'a> Decoder<'a> {
    /// Returns the export name. The server sends all of its information, whatever is requested.
    fn decode_info_request(mut self) -> Result<&'a str, OptionError> {
        let name = self.take_string()?;
        let request_count = u16::from_be_bytes(self.take_array()?);
        self.take_bytes(usize::from(request_count) * size_of::<u16>())?;
        self.expect_end().map(|()| name)
    }

    /// Returns the export name and the queries.
    fn decode_context_request(mut self) -> Result<(&'a str, Vec<&'a str>), OptionError> {
        let name = self.take_string()?;
        let query_count = u32::from_be_bytes(self.take_array()?);
        let queries = (0..query_count).map(|_| self.take_string()).collect::<Result<_, _>>()?;
        self.expect_end().map(|()| (name, queries))
    }

    fn take_bytes(&mut self, length: usize) -> Result<&'a [u8], OptionError> {
        self.0.split_off(..length).ok_or(OptionError::Truncated)
    }

    fn take_array<const N: usize>(&mut self) -> Result<[u8; N], OptionError> {
        Ok(self.take_bytes(N)?.try_into().expect("the slice has N bytes"))
    }

    fn take_string(&mut self) -> Result<&'a str, OptionError> {
        let length = u32::from_be_bytes(self.take_array()?);
        str::from_utf8(self.take_bytes(length as usize)?).map_err(|_| OptionError::InvalidString)
    }

    fn expect_end(self) -> Result<(), OptionError> {
        match self.0.len() {
            0 => Ok(()),
            byte_count => Err(OptionError::TrailingBytes(byte_count)),
        }
    }
}
