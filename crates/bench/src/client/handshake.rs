//! Fixed newstyle negotiation.

use std::{io, path::Path, sync::Arc, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use mirrorvol_nbd::protocol as nbd;
use mirrorvol_wire::{Credentials, credentials::Role};
use rustix::net::sockopt;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter},
    net::{TcpStream, UnixStream},
};
use tokio_rustls::TlsConnector;

use super::{Address, ClientError, NbdUri};

const SOCKET_BUFFER_BYTES: usize = 64 << 10;
const MAX_OPTION_REPLY_BYTES: u32 = 64 << 10;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// A silent server gets 15 minutes, which is about Linux's limit for unacknowledged data.
const KEEPALIVE_PROBE_COUNT: u32 = 90;

pub type Reader = BufReader<Box<dyn AsyncRead + Send + Unpin>>;
pub type Writer = BufWriter<Box<dyn AsyncWrite + Send + Unpin>>;

/// A connection in the transmission phase.
pub struct NegotiatedStream {
    pub reader: Reader,
    pub writer: Writer,
    pub size_bytes: u64,
    pub is_read_only: bool,
    pub has_allocation_context: bool,
}

pub async fn open_session(uri: &NbdUri) -> Result<NegotiatedStream, ClientError> {
    let mut session = match &uri.address {
        Address::Tcp(address) | Address::Tls { address, .. } => {
            NegotiatedStream::new(connect_tcp(address).await?.into_split())
        }
        Address::Unix(path) => NegotiatedStream::new(UnixStream::connect(path).await?.into_split()),
        Address::VhostUser(_) => unreachable!("{uri} is not an NBD URI"),
    };
    session.exchange_greeting().await?;
    if let Address::Tls { credentials_dir, .. } = &uri.address {
        session = session.start_tls(credentials_dir.as_deref()).await?;
    }
    session.negotiate_export(&uri.export).await?;
    Ok(session)
}

/// A client that waits for replies sends nothing. So only a keepalive probe shows it that the server
/// has dropped the connection during an outage.
async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(&stream, KEEPALIVE_PROBE_COUNT)?;
    Ok(stream)
}

fn put_string(buffer: &mut Vec<u8>, text: &str) {
    buffer.put_u32(text.len() as u32);
    buffer.put_slice(text.as_bytes());
}

impl NegotiatedStream {
    fn new(
        (reader, writer): (
            impl AsyncRead + Send + Unpin + 'static,
            impl AsyncWrite + Send + Unpin + 'static,
        ),
    ) -> Self {
        Self {
            reader: BufReader::with_capacity(SOCKET_BUFFER_BYTES, Box::new(reader)),
            writer: BufWriter::with_capacity(SOCKET_BUFFER_BYTES, Box::new(writer)),
            size_bytes: 0,
            is_read_only: false,
            has_allocation_context: false,
        }
    }

    async fn exchange_greeting(&mut self) -> Result<(), ClientError> {
        if self.reader.read_u64().await? != nbd::INIT_MAGIC
            || self.reader.read_u64().await? != nbd::OPTION_MAGIC
            || self.reader.read_u16().await? & nbd::FLAG_FIXED_NEWSTYLE == 0
        {
            return Err(ClientError::Protocol("the greeting is not fixed newstyle"));
        }
        Ok(self.writer.write_u32(nbd::FLAG_FIXED_NEWSTYLE.into()).await?)
    }

    /// Accepts only a gateway of the cluster that issued the credentials.
    async fn start_tls(mut self, credentials_dir: Option<&Path>) -> Result<Self, ClientError> {
        let directory = credentials_dir
            .ok_or_else(|| io::Error::other("add ?tls-certificates=DIR to the URI"))?;
        let config = Credentials::load(directory).map_err(io::Error::other)?.build_client_config();
        self.exchange_option(nbd::OPT_STARTTLS, &[]).await?.map_err(ClientError::Refused)?;
        let stream = tokio::io::join(self.reader.into_inner(), self.writer.into_inner());
        let connector = TlsConnector::from(Arc::new(config));
        let stream = connector.connect(Role::Gateway.get_server_name(), stream).await?;
        Ok(Self::new(tokio::io::split(stream)))
    }

    async fn negotiate_export(&mut self, export: &str) -> Result<(), ClientError> {
        let mut export_name = Vec::new();
        put_string(&mut export_name, export);
        if self.exchange_option(nbd::OPT_STRUCTURED_REPLY, &[]).await?.is_ok() {
            let mut query = export_name.clone();
            query.put_u32(1);
            put_string(&mut query, nbd::BASE_ALLOCATION);
            let contexts = self.exchange_option(nbd::OPT_SET_META_CONTEXT, &query).await?;
            self.has_allocation_context = contexts.is_ok_and(|contexts| !contexts.is_empty());
        }

        // The count of information requests follows the name.
        export_name.put_u16(0);
        let replies = self.exchange_option(nbd::OPT_GO, &export_name).await?;
        let (size_bytes, flags) = replies
            .map_err(ClientError::Refused)?
            .into_iter()
            .find_map(|mut info| {
                info.try_get_u16().ok().filter(|&kind| kind == nbd::INFO_EXPORT)?;
                info.try_get_u64().ok().zip(info.try_get_u16().ok())
            })
            .ok_or(ClientError::Protocol("NBD_OPT_GO returned no export size"))?;
        (self.size_bytes, self.is_read_only) = (size_bytes, flags & nbd::FLAG_READ_ONLY != 0);
        Ok(())
    }

    /// Returns the payloads that precede the acknowledgement, or the server's reason for refusing.
    async fn exchange_option(
        &mut self,
        option: u32,
        payload: &[u8],
    ) -> Result<Result<Vec<Bytes>, String>, ClientError> {
        self.writer.write_u64(nbd::OPTION_MAGIC).await?;
        self.writer.write_u32(option).await?;
        self.writer.write_u32(payload.len() as u32).await?;
        self.writer.write_all(payload).await?;
        self.writer.flush().await?;

        let mut replies = Vec::new();
        loop {
            if self.reader.read_u64().await? != nbd::OPTION_REPLY_MAGIC
                || self.reader.read_u32().await? != option
            {
                return Err(ClientError::Protocol("an option reply has an invalid header"));
            }
            let reply_type = self.reader.read_u32().await?;
            let length_bytes = self.reader.read_u32().await?;
            if length_bytes > MAX_OPTION_REPLY_BYTES {
                return Err(ClientError::Protocol("an option reply exceeds 64 KiB"));
            }
            let mut reply = vec![0; length_bytes as usize];
            self.reader.read_exact(&mut reply).await?;
            if reply_type & nbd::REP_FLAG_ERROR != 0 {
                return Ok(Err(format!(
                    "{} (reply {reply_type:#x})",
                    String::from_utf8_lossy(&reply)
                )));
            }
            if reply_type == nbd::REP_ACK {
                return Ok(Ok(replies));
            }
            replies.push(reply.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn idle_tcp_connection_probes_its_server() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = connect_tcp(&listener.local_addr().unwrap().to_string()).await.unwrap();
        assert!(sockopt::socket_keepalive(&stream).unwrap(), "SO_KEEPALIVE is not set");
        for delay in [sockopt::tcp_keepidle(&stream), sockopt::tcp_keepintvl(&stream)] {
            assert!(delay.unwrap() <= Duration::from_secs(30), "delay={delay:?}");
        }
    }
}
