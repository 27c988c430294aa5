//! NBD URIs: `nbd://HOST[:PORT]/EXPORT`, `nbds://HOST[:PORT]/EXPORT?tls-certificates=DIR` and
//! `nbd+unix:///EXPORT?socket=PATH`. `vhost-user:///PATH` is a vhost-user-blk socket.

use std::{
    fmt,
    path::{Path, PathBuf},
    str::FromStr,
};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use url::Url;

const DEFAULT_PORT: u16 = 10809;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

#[derive(Clone, Debug, PartialEq)]
pub enum Address {
    /// `HOST:PORT`.
    Tcp(String),
    /// TCP with STARTTLS.
    Tls {
        address: String,
        credentials_dir: Option<PathBuf>,
    },
    Unix(PathBuf),
    /// It has no export name.
    VhostUser(PathBuf),
}

#[derive(Clone, Debug, PartialEq)]
pub struct NbdUri {
    pub address: Address,
    pub export: String,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "invalid NBD URI {text:?}; use nbd://HOST[:PORT]/EXPORT, \
     nbds://HOST[:PORT]/EXPORT?tls-certificates=DIR, nbd+unix:///EXPORT?socket=PATH or \
     vhost-user:///PATH"
)]
pub struct UriError {
    text: String,
}

impl NbdUri {
    pub fn from_socket(socket: impl Into<PathBuf>, export: &str) -> Self {
        Self { address: Address::Unix(socket.into()), export: export.to_owned() }
    }
}

fn decode_component(text: &str) -> Option<String> {
    Some(percent_decode_str(text).decode_utf8().ok()?.into_owned())
}

fn encode_path(path: &Path) -> String {
    utf8_percent_encode(&path.to_string_lossy(), ESCAPED).to_string()
}

fn parse_uri(text: &str) -> Option<NbdUri> {
    let url = Url::parse(text).ok()?;
    let get_address =
        || Some(format!("{}:{}", url.host_str()?, url.port().unwrap_or(DEFAULT_PORT)));
    let get_path = |prefix| {
        let value = url.query()?.split('&').find_map(|pair| pair.strip_prefix(prefix))?;
        decode_component(value).map(PathBuf::from)
    };
    let address = match url.scheme() {
        "nbd" => Address::Tcp(get_address()?),
        "nbds" => {
            Address::Tls { address: get_address()?, credentials_dir: get_path("tls-certificates=") }
        }
        "nbd+unix" => Address::Unix(get_path("socket=")?),
        "vhost-user" if !url.has_host() && url.path().starts_with('/') => {
            let address = Address::VhostUser(decode_component(url.path())?.into());
            return Some(NbdUri { address, export: String::new() });
        }
        _ => return None,
    };
    let export = decode_component(url.path().strip_prefix('/').unwrap_or(url.path()))?;
    Some(NbdUri { address, export })
}

impl FromStr for NbdUri {
    type Err = UriError;

    fn from_str(text: &str) -> Result<Self, UriError> {
        parse_uri(text).ok_or_else(|| UriError { text: text.to_owned() })
    }
}

impl fmt::Display for NbdUri {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let export = utf8_percent_encode(&self.export, ESCAPED);
        match &self.address {
            Address::Tcp(address) => write!(formatter, "nbd://{address}/{export}"),
            Address::Tls { address, credentials_dir } => {
                let query = credentials_dir
                    .as_ref()
                    .map(|path| format!("?tls-certificates={}", encode_path(path)));
                write!(formatter, "nbds://{address}/{export}{}", query.unwrap_or_default())
            }
            Address::VhostUser(path) => write!(formatter, "vhost-user://{}", encode_path(path)),
            Address::Unix(path) => {
                write!(formatter, "nbd+unix:///{export}?socket={}", encode_path(path))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uris_survive_formatting_and_parsing() {
        let uri = NbdUri::from_socket("/tmp/a b&c+d/nbd.sock", "vm?1");
        assert_eq!(uri.to_string().parse::<NbdUri>().unwrap(), uri);
        for text in ["nbds://host:1/vm?tls-certificates=/a%20b", "vhost-user:///a%20b/c.sock"] {
            assert_eq!(text.parse::<NbdUri>().unwrap().to_string(), text);
        }
        let uri: NbdUri = "nbd://[::1]".parse().unwrap();
        assert_eq!(uri.to_string(), "nbd://[::1]:10809/");
    }

    #[test]
    fn unsupported_uris_are_rejected() {
        for text in
            ["", "vm-1", "http://127.0.0.1/a", "nbd+unix:///a", "nbd:///a", "vhost-user://a/b"]
        {
            assert!(text.parse::<NbdUri>().is_err(), "{text}");
        }
    }
}
