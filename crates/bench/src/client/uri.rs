//! NBD URIs: `nbd://HOST[:PORT]/EXPORT` and `nbd+unix:///EXPORT?socket=PATH`.

use std::{fmt, path::PathBuf, str::FromStr};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use url::Url;

const DEFAULT_PORT: u16 = 10809;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

#[derive(Clone, Debug, PartialEq)]
pub enum Address {
    /// `HOST:PORT`.
    Tcp(String),
    Unix(PathBuf),
}

#[derive(Clone, Debug, PartialEq)]
pub struct NbdUri {
    pub address: Address,
    pub export: String,
}

#[derive(Debug, thiserror::Error)]
#[error("invalid NBD URI {text:?}; use nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH")]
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

fn parse_uri(text: &str) -> Option<NbdUri> {
    let url = Url::parse(text).ok()?;
    let address = match url.scheme() {
        "nbd" => {
            Address::Tcp(format!("{}:{}", url.host_str()?, url.port().unwrap_or(DEFAULT_PORT)))
        }
        "nbd+unix" => {
            let socket = url.query()?.split('&').find_map(|pair| pair.strip_prefix("socket="))?;
            Address::Unix(decode_component(socket)?.into())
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
            Address::Unix(path) => {
                let path = path.to_string_lossy();
                let socket = utf8_percent_encode(&path, ESCAPED);
                write!(formatter, "nbd+unix:///{export}?socket={socket}")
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
        let uri: NbdUri = "nbd://[::1]".parse().unwrap();
        assert_eq!(uri.to_string(), "nbd://[::1]:10809/");
    }

    #[test]
    fn unsupported_uris_are_rejected() {
        for text in ["", "vm-1", "http://127.0.0.1/a", "nbd+unix:///a", "nbd:///a"] {
            assert!(text.parse::<NbdUri>().is_err(), "{text}");
        }
    }
}
