//! A process that the gateway takes for a QEMU with the option `-incoming`.

use std::{
    io::{Read, Write},
    os::unix::net::UnixStream,
    process::{Child, Command, Stdio},
};

use mirrorvol_bench::client::{Address, NbdUri, vhost_user::driver::ControlChannel};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};

use crate::harness::Disk;

/// It connects the socket, so it is the gateway's peer. The test sends the messages.
const SCRIPT: &str = "
import mmap, socket, sys, time

channel = socket.socket(fileno=2)
while channel.connect_ex(sys.argv[1]):
    time.sleep(0.01)
channel.close()
print(flush=True)
memory = mmap.mmap(-1, 1 << 30)
for offset in range(0, len(memory), mmap.PAGESIZE) if sys.stdin.read(1) else []:
    memory[offset] = 1
    time.sleep(0.005)
";

pub struct IncomingQemu(Child);

impl IncomingQemu {
    /// Returns once the front end has created its device.
    pub fn start(uri: &NbdUri) -> (Self, ControlChannel) {
        let Address::VhostUser(path) = &uri.address else { panic!("{uri} has another protocol") };
        let socket =
            socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None);
        let socket = socket.unwrap();
        let mut command = Command::new("python3");
        command.args(["-c", SCRIPT]).arg(path).args(["-incoming", "defer"]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(socket.try_clone().unwrap());
        let mut qemu = Self(command.spawn().unwrap());
        qemu.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let channel = Disk::block_on(ControlChannel::from_socket(UnixStream::from(socket)));
        let (channel, _) = channel.unwrap();
        Disk::block_on(channel.read_config()).unwrap();
        (qemu, channel)
    }

    /// From now on it touches further pages of shared memory.
    pub fn receive_memory(&mut self) {
        self.0.stdin.as_mut().unwrap().write_all(b"1").unwrap();
    }
}

impl Drop for IncomingQemu {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
