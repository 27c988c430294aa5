//! Fixed newstyle negotiation.
//!
//! Nothing is read ahead, so no plaintext that follows `OPT_STARTTLS` is ever taken for an option.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use mirrorvol_core::block::BLOCK_BYTES;
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::either::Either;
use zerocopy::{FromBytes, IntoBytes};

use crate::{
    ConnectionError, ExportInfo, ExportProvider, Refusal, ReplyQueue,
    context::ContextQueries,
    option::{ClientOption, MAX_OPTION_BYTES, OptionError, decode_option},
    protocol::*,
    state::{
        Backlog, ConnectionState, ContextSelection, NegotiationState, Phase, SessionParameters,
        TransmissionState,
    },
    suspension::{SuspendableStream, Suspension},
};

const SERVER_FLAGS: u16 = FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES;
/// The longest string that the protocol allows.
const MAX_STRING_BYTES: usize = 4096;
/// Bounds the encoded replies that a client can leave unread.
const LIST_CHUNK_NAME_COUNT: usize = 256;
/// The padding after the reply to `OPT_EXPORT_NAME`, unless the client sets `FLAG_NO_ZEROES`.
const EXPORT_NAME_PADDING: [u8; 124] = [0; 124];

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub struct TlsOffer {
    pub acceptor: TlsAcceptor,
    /// The client must use STARTTLS before any other option.
    pub is_required: bool,
}

pub struct NegotiatedExport<E> {
    pub export: E,
    pub replies: Arc<ReplyQueue>,
    pub state: TransmissionState,
    pub backlog: Backlog,
    /// Precedes the bytes in the socket.
    pub input: Bytes,
}

pub type ClientStream<S> = Either<SuspendableStream<S>, Box<TlsStream<SuspendableStream<S>>>>;

/// Returns the stream below any TLS layer.
pub fn get_plain_stream<S>(stream: &mut ClientStream<S>) -> &mut SuspendableStream<S> {
    match stream {
        Either::Left(stream) => stream,
        Either::Right(stream) => stream.get_mut().0,
    }
}

/// A connection whose client has selected an export.
pub struct NegotiatedConnection<S, E> {
    pub(crate) stream: ClientStream<S>,
    pub(crate) session: NegotiatedExport<E>,
}

impl<S, E> NegotiatedConnection<S, E> {
    /// Continues a connection that was suspended after its negotiation. `export` reports its
    /// results to `replies`.
    pub fn restore(
        socket: S,
        ConnectionState { phase, input, output }: ConnectionState,
        export: E,
        replies: Arc<ReplyQueue>,
    ) -> Option<Self> {
        let (state, backlog) = phase.into_transmission()?;
        let stream = Either::Left(SuspendableStream::new(socket, &output));
        Some(Self { stream, session: NegotiatedExport { export, replies, state, backlog, input } })
    }

    pub fn get_export(&self) -> &E {
        &self.session.export
    }
}

enum NextStep<E> {
    ReadOption,
    SendList(Arc<[String]>),
    Abort,
    StartTls,
    Transmit(NegotiatedExport<E>),
}

enum TlsState {
    Unavailable,
    Optional,
    Required,
    Unauthorized(Refusal),
    Active,
}

/// Returns `None` if the client aborts. A new connection has no `suspended` state.
pub async fn negotiate_session<S: Stream, P: ExportProvider>(
    socket: S,
    suspended: Option<ConnectionState>,
    tls: Option<&TlsOffer>,
    provider: &P,
    suspension: &impl Suspension,
) -> Result<Option<NegotiatedConnection<S, P::Export>>, ConnectionError> {
    let ConnectionState { phase, input, output } = suspended.unwrap_or_else(build_initial_state);
    let Phase::Negotiation(state) = phase else { panic!("the negotiation has ended") };
    let mut stream = Either::Left(SuspendableStream::new(socket, &output));
    let tls_state = match tls.map(|it| it.is_required) {
        None => TlsState::Unavailable,
        Some(false) => TlsState::Optional,
        Some(true) => TlsState::Required,
    };
    let mut negotiation = Negotiation { provider, tls_state, state, output: Vec::new() };
    // The present message. It stays here until it has been handled.
    let mut input = Vec::from(input);
    loop {
        let request = get_plain_stream(&mut stream).follow_suspension(suspension);
        stream.flush().await?;
        let step = negotiation.handle_message(&mut stream, &mut input);
        let Some(step) = request.run_until_cancelled(step).await.transpose()? else {
            let phase = Phase::Negotiation(negotiation.state.clone());
            let output = get_plain_stream(&mut stream).copy_unsent();
            let state = ConnectionState { phase, input: input.clone().into(), output };
            suspension.hold_connection(state).await;
            continue;
        };
        input.clear();
        negotiation.send_output(&mut stream).await?;
        match step {
            NextStep::ReadOption => {}
            NextStep::SendList(names) => negotiation.send_list(&mut stream, &names).await?,
            // The client need not wait for the reply, so a suspension may drop it.
            NextStep::Abort => {
                request.run_until_cancelled(stream.shutdown()).await.transpose()?;
                return Ok(None);
            }
            NextStep::StartTls => {
                let Either::Left(socket) = stream else { unreachable!("TLS starts only once") };
                let handshake = tls.expect("TLS is offered").acceptor.accept(socket).await;
                let tls_stream = handshake.map_err(ConnectionError::TlsHandshake)?;
                // The specification discards what was negotiated in plaintext.
                let client_flags = negotiation.state.client_flags;
                negotiation.state = NegotiationState { client_flags, ..Default::default() };
                negotiation.tls_state = match provider.authorize_client(tls_stream.get_ref().1) {
                    Ok(()) => TlsState::Active,
                    Err(refusal) => TlsState::Unauthorized(refusal),
                };
                stream = Either::Right(Box::new(tls_stream));
            }
            NextStep::Transmit(session) => {
                return Ok(Some(NegotiatedConnection { stream, session }));
            }
        }
    }
}

fn build_initial_state() -> ConnectionState {
    let greeting = Greeting {
        init_magic: INIT_MAGIC.into(),
        option_magic: OPTION_MAGIC.into(),
        flags: SERVER_FLAGS.into(),
    };
    let (phase, input) = (Phase::Negotiation(NegotiationState::default()), Bytes::new());
    ConnectionState { phase, input, output: Bytes::copy_from_slice(greeting.as_bytes()) }
}

/// Reads until `input` has `length` bytes. A cancellation loses none.
async fn fill_input(
    stream: &mut impl Stream,
    input: &mut Vec<u8>,
    length: usize,
) -> io::Result<()> {
    while let missing_length @ 1.. = length.saturating_sub(input.len()) {
        input.reserve(missing_length);
        if stream.read_buf(&mut input.limit(missing_length)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

/// Returns the option and, unless it is too long, its data. A cancellation loses nothing.
async fn read_option<'a>(
    stream: &mut impl Stream,
    input: &'a mut Vec<u8>,
) -> Result<(u32, Option<&'a [u8]>), ConnectionError> {
    const HEADER_BYTES: usize = size_of::<OptionHeader>();
    fill_input(stream, input, HEADER_BYTES).await?;
    let (mut header, _) = OptionHeader::read_from_prefix(input).expect("it is buffered");
    if header.magic != OPTION_MAGIC {
        let actual = header.magic.get();
        return Err(ConnectionError::InvalidMagic { expected: OPTION_MAGIC, actual });
    }
    // Each pass discards data, and leaves a shorter option that is still too long.
    while header.length > 2 * MAX_OPTION_BYTES {
        fill_input(stream, input, HEADER_BYTES + MAX_OPTION_BYTES as usize).await?;
        header.length -= MAX_OPTION_BYTES;
        *input = header.as_bytes().into();
    }
    fill_input(stream, input, HEADER_BYTES + header.length.get() as usize).await?;
    let data = (header.length <= MAX_OPTION_BYTES).then_some(&input[HEADER_BYTES..]);
    Ok((header.option.get(), data))
}

struct Negotiation<'a, P> {
    provider: &'a P,
    tls_state: TlsState,
    state: NegotiationState,
    output: Vec<u8>,
}

impl<P: ExportProvider> Negotiation<'_, P> {
    /// Reads and handles the client's flags or an option. After a cancellation, it can be repeated.
    async fn handle_message(
        &mut self,
        stream: &mut impl Stream,
        input: &mut Vec<u8>,
    ) -> Result<NextStep<P::Export>, ConnectionError> {
        if self.state.client_flags.is_some() {
            let (option, data) = read_option(stream, input).await?;
            return self.handle_option(option, data).await;
        }
        fill_input(stream, input, size_of::<u32>()).await?;
        let client_flags = u32::from_be_bytes(*input.first_chunk().expect("it is buffered"));
        if client_flags & !u32::from(SERVER_FLAGS) != 0 {
            return Err(ConnectionError::UnknownClientFlags(client_flags));
        }
        // The specification forbids TLS without fixed newstyle negotiation.
        if client_flags & u32::from(FLAG_FIXED_NEWSTYLE) == 0 {
            if let TlsState::Required = self.tls_state {
                return Err(ConnectionError::TlsRequired);
            }
            self.tls_state = TlsState::Unavailable;
        }
        self.state.client_flags = Some(client_flags);
        Ok(NextStep::ReadOption)
    }

    async fn send_output(&mut self, stream: &mut impl Stream) -> io::Result<()> {
        stream.write_all(&std::mem::take(&mut self.output)).await?;
        stream.flush().await
    }

    async fn send_list(&mut self, stream: &mut impl Stream, names: &[String]) -> io::Result<()> {
        for chunk in names.chunks(LIST_CHUNK_NAME_COUNT) {
            for name in chunk {
                let length = (name.len() as u32).to_be_bytes();
                self.push_reply(OPT_LIST, REP_SERVER, &[&length, name.as_bytes()]);
            }
            self.send_output(stream).await?;
            tokio::task::yield_now().await;
        }
        self.push_reply(OPT_LIST, REP_ACK, &[]);
        self.send_output(stream).await
    }

    async fn handle_option(
        &mut self,
        option: u32,
        data: Option<&[u8]>,
    ) -> Result<NextStep<P::Export>, ConnectionError> {
        if option == OPT_EXPORT_NAME {
            return self.handle_export_name(data).await.map(NextStep::Transmit);
        }
        match self.execute_option(option, data).await {
            Ok(step @ NextStep::SendList(_)) => Ok(step),
            Ok(step) => {
                self.push_reply(option, REP_ACK, &[]);
                Ok(step)
            }
            Err(error) => {
                let message = error.to_string();
                let message = &message[..message.floor_char_boundary(MAX_STRING_BYTES)];
                self.push_reply(option, error.get_reply_type(), &[message.as_bytes()]);
                Ok(NextStep::ReadOption)
            }
        }
    }

    /// This option has no error reply, so any failure ends the connection.
    async fn handle_export_name(
        &mut self,
        name: Option<&[u8]>,
    ) -> Result<NegotiatedExport<P::Export>, ConnectionError> {
        match &self.tls_state {
            TlsState::Required => return Err(ConnectionError::TlsRequired),
            TlsState::Unauthorized(refusal) => return Err(refusal.clone().into()),
            TlsState::Unavailable | TlsState::Optional | TlsState::Active => {}
        }
        let name = String::from_utf8_lossy(name.ok_or(ConnectionError::NameTooLong)?);
        let (info, session) = self.open_session(&name).await?;
        self.output.extend(self.build_details(info).as_bytes());
        if self.state.client_flags.is_some_and(|it| it & u32::from(FLAG_NO_ZEROES) == 0) {
            self.output.extend(EXPORT_NAME_PADDING);
        }
        Ok(session)
    }

    /// Pushes every reply but the final one.
    async fn execute_option(
        &mut self,
        option: u32,
        data: Option<&[u8]>,
    ) -> Result<NextStep<P::Export>, OptionError> {
        match &self.tls_state {
            _ if [OPT_STARTTLS, OPT_ABORT].contains(&option) => {}
            TlsState::Required => return Err(OptionError::TlsRequired),
            TlsState::Unauthorized(refusal) => return Err(refusal.clone().into()),
            TlsState::Unavailable | TlsState::Optional | TlsState::Active => {}
        }
        if option == OPT_SET_META_CONTEXT {
            // Even an invalid request replaces the earlier selection.
            self.state.contexts = ContextSelection::default();
        }
        match decode_option(option, data)? {
            ClientOption::Abort => return Ok(NextStep::Abort),
            ClientOption::StartTls => {
                return match self.tls_state {
                    TlsState::Unavailable => Err(OptionError::TlsUnavailable),
                    TlsState::Optional | TlsState::Required => Ok(NextStep::StartTls),
                    TlsState::Active | TlsState::Unauthorized(_) => Err(OptionError::TlsActive),
                };
            }
            ClientOption::List => {
                return Ok(NextStep::SendList(self.provider.list_exports().await?));
            }
            ClientOption::Info { name } => {
                let info = self.provider.describe_export(name).await?;
                self.push_info(option, info);
            }
            ClientOption::Go { name } => {
                let (info, session) = self.open_session(name).await?;
                self.push_info(option, info);
                return Ok(NextStep::Transmit(session));
            }
            ClientOption::StructuredReply => self.state.has_structured_replies = true,
            ClientOption::MetaContext(queries) => self.answer_queries(option, queries).await?,
        }
        Ok(NextStep::ReadOption)
    }

    async fn answer_queries(
        &mut self,
        option: u32,
        queries: ContextQueries<'_>,
    ) -> Result<(), OptionError> {
        if !queries.is_listing && !self.state.has_structured_replies {
            return Err(OptionError::StructuredRepliesRequired);
        }
        let selection = queries.select_contexts(match queries.may_match_bitmaps() {
            true => self.provider.list_dirty_bitmaps(queries.export_name).await?,
            false => Vec::new(),
        });
        for (id, name) in selection.list_contexts() {
            let id = if queries.is_listing { 0 } else { id };
            self.push_reply(option, REP_META_CONTEXT, &[&id.to_be_bytes(), name.as_bytes()]);
        }
        if !queries.is_listing {
            self.state.contexts = selection;
        }
        Ok(())
    }

    async fn open_session(
        &self,
        name: &str,
    ) -> Result<(ExportInfo, NegotiatedExport<P::Export>), Refusal> {
        let replies = Arc::new(ReplyQueue::default());
        let has_selection = self.state.contexts.export_name == name;
        let bitmap_names = if has_selection { &self.state.contexts.bitmap_names[..] } else { &[] };
        let (info, export) = self.provider.open_export(name, bitmap_names, replies.clone()).await?;
        let parameters = SessionParameters {
            size_bytes: info.size_bytes,
            is_read_only: info.is_read_only,
            has_structured_replies: self.state.has_structured_replies,
            has_allocation_context: has_selection && self.state.contexts.has_allocation,
            bitmap_count: bitmap_names.len(),
        };
        let state = TransmissionState { parameters, has_writes: false, next_error: None };
        Ok((
            info,
            NegotiatedExport {
                export,
                replies,
                state,
                backlog: Backlog::default(),
                input: Bytes::new(),
            },
        ))
    }

    fn build_details(&self, info: ExportInfo) -> ExportDetails {
        let mut flags = FLAG_HAS_FLAGS | FLAG_SEND_FLUSH | FLAG_SEND_FUA;
        flags |= match info.is_read_only {
            true => FLAG_READ_ONLY,
            false => FLAG_SEND_TRIM | FLAG_SEND_WRITE_ZEROES | FLAG_SEND_FAST_ZERO,
        };
        if self.state.has_structured_replies {
            flags |= FLAG_SEND_DF;
        }
        if info.can_multi_conn {
            flags |= FLAG_CAN_MULTI_CONN;
        }
        ExportDetails { size_bytes: info.size_bytes.into(), flags: flags.into() }
    }

    fn push_info(&mut self, option: u32, info: ExportInfo) {
        let details = self.build_details(info);
        self.push_reply(option, REP_INFO, &[&INFO_EXPORT.to_be_bytes(), details.as_bytes()]);
        // The minimum, preferred and maximum sizes.
        let sizes = [1, BLOCK_BYTES as u32, MAX_PAYLOAD_BYTES].map(u32::to_be_bytes);
        self.push_reply(option, REP_INFO, &[&INFO_BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()]);
    }

    fn push_reply(&mut self, option: u32, reply_type: u32, fields: &[&[u8]]) {
        let data = fields.concat();
        let header = OptionReplyHeader {
            magic: OPTION_REPLY_MAGIC.into(),
            option: option.into(),
            reply_type: reply_type.into(),
            length: (data.len() as u32).into(),
        };
        self.output.extend(header.as_bytes());
        self.output.extend(data);
    }
}
