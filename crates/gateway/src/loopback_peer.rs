//! Identifies the user of a loopback TCP connection, as `SO_PEERCRED` does for a Unix socket.
//!
//! The layouts are those of `linux/netlink.h` and `linux/inet_diag.h`; see sock_diag(7).

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use rustix::{
    net::{
        AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send,
        socket_with,
    },
    process::geteuid,
};
use tokio::net::TcpStream;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const TCP_ESTABLISHED: u8 = 1;
/// `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// Offsets in a reply, which is `nlmsghdr` and `inet_diag_msg`.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 17;
const UID_OFFSET: usize = 80;

/// Returns whether root or this process's user owns the other end of `stream`.
pub fn is_peer_privileged(stream: &TcpStream) -> io::Result<bool> {
    let uid = find_socket_owner(stream.peer_addr()?, stream.local_addr()?)?;
    Ok(uid.is_some_and(|uid| uid == 0 || uid == geteuid().as_raw()))
}

fn find_socket_owner(source: SocketAddr, destination: SocketAddr) -> io::Result<Option<u32>> {
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let socket = socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?;
    // The kernel queues its reply before `send` returns.
    send(&socket, &encode_request(source, destination), SendFlags::empty())?;
    let mut reply = [0; 1024];
    recv(&socket, &mut reply, RecvFlags::DONTWAIT)?;
    // A closed socket is reported with the user 0, and an absent one matches a listener on its port.
    let is_connected = reply[TYPE_OFFSET..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes())
        && reply[STATE_OFFSET] == TCP_ESTABLISHED;
    Ok(reply[UID_OFFSET..].first_chunk().filter(|_| is_connected).map(|it| u32::from_ne_bytes(*it)))
}

fn encode_request(source: SocketAddr, destination: SocketAddr) -> Vec<u8> {
    let encode_address = |address: SocketAddr| match address.ip() {
        IpAddr::V4(address) => [&address.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(address) => address.octets().into(),
    };
    let family = if source.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let (sequence_and_port_id, all_states, any_interface, no_cookie) =
        ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_port_id,
        &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
        &all_states,
        &source.port().to_be_bytes(),
        &destination.port().to_be_bytes(),
        &encode_address(source),
        &encode_address(destination),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn socket_has_an_owner_only_while_it_is_connected() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let destination = listener.local_addr().unwrap();
        let client = TcpStream::connect(destination).unwrap();
        let (_server, source) = listener.accept().unwrap();
        assert_eq!(find_socket_owner(source, destination).unwrap(), Some(geteuid().as_raw()));
        drop(client);
        assert_eq!(find_socket_owner(source, destination).unwrap(), None);
        let unconnected = "127.0.0.1:1".parse().unwrap();
        assert_eq!(find_socket_owner(destination, unconnected).unwrap(), None);
    }
}
