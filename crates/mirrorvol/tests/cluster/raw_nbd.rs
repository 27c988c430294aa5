//! A blocking NBD client that sends any bytes, and the address of a gateway's TCP listener.

use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::SocketAddr,
    os::unix::net::UnixStream,
    process::{Command, Stdio},
};

use mirrorvol_nbd::protocol::*;
use rustix::net::{AddressFamily, SocketType, socket};
use zerocopy::{FromBytes, IntoBytes};

use crate::harness::{TIMEOUT, TestCluster, wait_until};

/// The `local up` option that makes each gateway listen on a free loopback port.
pub const LOOPBACK_TCP_OPTION: &str = "--set=gateway.nbd_address=127.0.0.1:0";

impl TestCluster {
    /// Returns the loopback address with the port that `gateway` logged at its last start.
    pub fn get_tcp_address(&self, gateway: &str) -> SocketAddr {
        let log = fs::read_to_string(&self.get_process(gateway).log_file).unwrap();
        let (_, rest) = log.rsplit_once("listening for NBD clients address=").unwrap();
        let address: SocketAddr = rest.split_whitespace().next().unwrap().parse().unwrap();
        ([127, 0, 0, 1], address.port()).into()
    }

    /// Kills `gateway`, and starts it on the same TCP port.
    pub fn restart_tcp_gateway(&self, gateway: &str) {
        let address = self.get_tcp_address(gateway).to_string();
        self.kill(&[gateway]);
        self.edit_config(gateway, |it| {
            drop(it.insert("nbd_address".into(), address.clone().into()))
        });
        self.start_processes(&[gateway]);
    }
}

/// Uses simple replies, as the kernel's client does.
pub struct RawClient(UnixStream);

impl RawClient {
    /// Connects to `gateway-0`, and reads its greeting.
    pub fn connect(cluster: &TestCluster) -> Self {
        let socket = cluster.get_process("gateway-0").nbd_socket.as_ref().unwrap();
        let mut client = Self(UnixStream::connect(socket).unwrap());
        client.0.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(client.read_value::<Greeting>().init_magic, INIT_MAGIC);
        client
    }

    pub fn start_negotiation(cluster: &TestCluster) -> Self {
        let mut client = Self::connect(cluster);
        client.send_bytes(&u32::from(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES).to_be_bytes());
        client
    }

    pub fn open_export(cluster: &TestCluster, name: &str) -> Self {
        let mut client = Self::start_negotiation(cluster);
        assert_eq!(client.call_go(name).0, REP_ACK);
        client
    }

    /// Returns once the process that has connected the socket has exited.
    pub fn open_in_other_process(cluster: &TestCluster, name: &str) -> Self {
        const SCRIPT: &str = "import socket, sys
client = socket.socket(fileno=1)
client.connect(sys.argv[1])
sys.stdin.read()";
        let path = cluster.get_process("gateway-0").nbd_socket.as_ref().unwrap();
        let socket = socket(AddressFamily::UNIX, SocketType::STREAM, None).unwrap();
        let mut command = Command::new("python3");
        command.args(["-c", SCRIPT]).arg(path).stdin(Stdio::piped());
        let mut process = command.stdout(socket.try_clone().unwrap()).spawn().unwrap();
        let mut client = Self(socket.into());
        wait_until("the socket is connected", || client.0.peer_addr());
        client.0.set_read_timeout(Some(TIMEOUT)).unwrap();
        client.read_value::<Greeting>();
        client.send_bytes(&u32::from(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES).to_be_bytes());
        assert_eq!(client.call_go(name).0, REP_ACK);
        assert!(process.wait().unwrap().success());
        client
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).unwrap();
    }

    pub fn read_value<T: FromBytes>(&mut self) -> T {
        T::read_from_bytes(&self.read_bytes(size_of::<T>() as u32)).unwrap()
    }

    pub fn read_bytes(&mut self, length: u32) -> Vec<u8> {
        let mut bytes = vec![0; length as usize];
        self.0.read_exact(&mut bytes).unwrap();
        bytes
    }

    pub fn send_option(&mut self, option: u32, data: &[u8]) {
        let (magic, length) = (OPTION_MAGIC.into(), (data.len() as u32).into());
        let header = OptionHeader { magic, option: option.into(), length };
        self.send_bytes(&[header.as_bytes(), data].concat());
    }

    /// Returns the type and the text of the final reply.
    pub fn call_option(&mut self, option: u32, data: &[u8]) -> (u32, String) {
        self.send_option(option, data);
        loop {
            let (reply_type, data) = self.read_option_reply(option);
            if reply_type == REP_ACK || reply_type & REP_FLAG_ERROR != 0 {
                return (reply_type, String::from_utf8(data).unwrap());
            }
        }
    }

    pub fn read_option_reply(&mut self, option: u32) -> (u32, Vec<u8>) {
        let header: OptionReplyHeader = self.read_value();
        assert_eq!((header.magic.get(), header.option.get()), (OPTION_REPLY_MAGIC, option));
        (header.reply_type.get(), self.read_bytes(header.length.get()))
    }

    pub fn list_exports(&mut self) -> Vec<String> {
        self.send_option(OPT_LIST, &[]);
        let replies = std::iter::repeat_with(|| self.read_option_reply(OPT_LIST));
        let entries = replies.take_while(|&(reply_type, _)| reply_type == REP_SERVER);
        entries.map(|(_, data)| String::from_utf8(data[4..].to_vec()).unwrap()).collect()
    }

    pub fn count_unread_bytes(&self) -> u64 {
        rustix::io::ioctl_fionread(&self.0).unwrap()
    }

    pub fn call_go(&mut self, name: &str) -> (u32, String) {
        let length = (name.len() as u32).to_be_bytes();
        self.call_option(OPT_GO, &[&length, name.as_bytes(), &[0, 0]].concat())
    }

    /// The cookie is `offset`.
    pub fn build_request(command: u16, flags: u16, offset: u64, length: u32) -> RequestHeader {
        RequestHeader {
            magic: REQUEST_MAGIC.into(),
            flags: flags.into(),
            command: command.into(),
            cookie: offset.into(),
            offset: offset.into(),
            length: length.into(),
        }
    }

    pub fn send_request(&mut self, command: u16, flags: u16, offset: u64, length: u32) {
        self.send_bytes(Self::build_request(command, flags, offset, length).as_bytes());
    }

    /// Returns the error code of the reply. A write's payload consists of `0xee`.
    pub fn call_command(&mut self, command: u16, flags: u16, offset: u64, length: u32) -> u32 {
        self.send_request(command, flags, offset, length);
        if command == CMD_WRITE {
            self.send_bytes(&vec![0xee; length as usize]);
        }
        let header: SimpleReplyHeader = self.read_value();
        assert_eq!((header.magic.get(), header.cookie.get()), (SIMPLE_REPLY_MAGIC, offset));
        header.error.get()
    }

    pub fn read_data(&mut self, offset: u64, length: u32) -> Vec<u8> {
        assert_eq!(self.call_command(CMD_READ, 0, offset, length), 0);
        self.read_bytes(length)
    }

    /// Returns whether a read gets any reply. The rest of that reply stays unread.
    pub fn is_read_answered(&mut self) -> bool {
        let request = Self::build_request(CMD_READ, 0, 0, 512);
        self.0.write_all(request.as_bytes()).and_then(|()| self.0.read_exact(&mut [0])).is_ok()
    }

    #[track_caller]
    pub fn assert_closed(mut self) {
        // The close is a reset if the gateway had not read all bytes.
        let result = self.0.read(&mut [0]).map_err(|error| error.kind());
        assert!(matches!(result, Ok(0) | Err(ErrorKind::ConnectionReset)), "{result:?}");
    }
}
