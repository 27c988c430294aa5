//! A `qemu-io` process as a guest: QEMU's own NBD client, which reconnects and resends.

use std::{
    io::{self, BufReader, Read, Write},
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
};

use mirrorvol_bench::client::{Address, NbdUri};

use super::TIMEOUT;

const PROMPT: &str = "qemu-io> ";

/// Its requests cover the volume's first block. Dropping it kills the process.
pub struct Guest {
    process: Child,
    /// The output before each prompt. `Err` is the output before the exit.
    outputs: mpsc::Receiver<Result<String, String>>,
}

impl Guest {
    #[track_caller]
    pub fn start(uri: &NbdUri) -> Self {
        Self::try_start(uri, |command| command).unwrap()
    }

    #[track_caller]
    pub fn start_reader(uri: &NbdUri) -> Self {
        Self::try_start(uri, |command| command.arg("--read-only")).unwrap()
    }

    /// Returns the output of a process that cannot open `uri`.
    pub fn try_start(
        uri: &NbdUri,
        configure: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Self, String> {
        let format_inet_server = |address: &str| {
            let (host, port) = address.rsplit_once(':').unwrap();
            format!("server.type=inet,server.host={host},server.port={port}")
        };
        let mut command = Command::new("qemu-io");
        let server = match &uri.address {
            Address::VhostUser(_) => panic!("qemu-io cannot open {uri}"),
            Address::Unix(socket) => format!("server.type=unix,server.path={}", socket.display()),
            Address::Tcp(address) => format_inet_server(address),
            Address::Tls { address, credentials_dir } => {
                let directory = credentials_dir.as_ref().expect("uri lacks tls-certificates");
                let object = "tls-creds-x509,id=tls,endpoint=client";
                command.args(["--object", &format!("{object},dir={}", directory.display())]);
                format!("{},tls-creds=tls", format_inet_server(address))
            }
        };
        let options = format!("driver=nbd,{server},export={},reconnect-delay=120", uri.export);
        let (reader, writer) = io::pipe().unwrap();
        let process = configure(&mut command)
            .args(["--image-opts", &options])
            .stdin(Stdio::piped())
            .stdout(writer.try_clone().unwrap())
            .stderr(writer)
            .spawn();
        // `command` holds the pipe's write end, which would hide the exit of qemu-io.
        drop(command);
        let (sender, outputs) = mpsc::channel();
        thread::spawn(move || {
            let mut output = String::new();
            for byte in BufReader::new(reader).bytes().map_while(Result::ok) {
                output.push(byte.into());
                if output.ends_with(PROMPT) {
                    sender.send(Ok(std::mem::take(&mut output))).ok();
                }
            }
            sender.send(Err(output)).ok();
        });
        let guest =
            Self { process: process.expect("cannot run qemu-io; run scripts/setup"), outputs };
        guest.outputs.recv_timeout(TIMEOUT).expect("qemu-io hung").map(|_| guest)
    }

    #[track_caller]
    pub fn assert_refused(uri: &NbdUri, expected: &str) {
        let output = Self::try_start(uri, |command| command).err().expect("the guest started");
        assert!(output.contains(expected), "{output}");
    }

    /// QEMU reports EACCES when it needs to write to a read-only export.
    #[track_caller]
    pub fn assert_read_only(uri: &NbdUri) {
        Self::assert_refused(uri, "Could not open image: Permission denied");
    }

    /// Returns the description that `volume status` and the gateway's log use.
    pub fn describe_client(&self) -> String {
        format!("process {}", self.process.id())
    }

    /// Ends the process after it has sent `NBD_CMD_DISC`.
    pub fn disconnect(mut self) {
        drop(self.process.stdin.take());
        assert!(self.process.wait().unwrap().success());
    }

    pub fn start_write(&self, byte: u8) {
        writeln!(self.process.stdin.as_ref().unwrap(), "write -P {byte} 0 4k").unwrap();
    }

    pub fn start_read(&self, expected: u8) {
        writeln!(self.process.stdin.as_ref().unwrap(), "read -P {expected} 0 4k").unwrap();
    }

    #[track_caller]
    pub fn finish_request(&self) {
        let output = self.outputs.recv_timeout(TIMEOUT).expect("the request hung").unwrap();
        assert!(output.contains("4096/4096 bytes") && !output.contains("failed"), "{output}");
    }

    /// Consumes the result of the outstanding request, if it has one. Returns whether it succeeded.
    pub fn poll_request(&self) -> Option<bool> {
        let output = self.outputs.try_recv().ok()?.unwrap();
        Some(output.contains("4096/4096 bytes") && !output.contains("failed"))
    }

    #[track_caller]
    pub fn assert_request_waits(&self) {
        assert_eq!(self.outputs.try_recv(), Err(mpsc::TryRecvError::Empty));
    }

    #[track_caller]
    pub fn write_block(&self, byte: u8) {
        self.start_write(byte);
        self.finish_request();
    }

    #[track_caller]
    pub fn verify_block(&self, expected: u8) {
        self.start_read(expected);
        self.finish_request();
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}
