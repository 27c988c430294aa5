//! Direct access to the cluster's etcd, and a proxy that lets a test act before each reply.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::{Child, Command, Output, Stdio},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use mirrorvol_metadata::Client;
use mirrorvol_wire::Credentials;
use rustix::process::Pid;

use super::{Disk, TestCluster, run_program, wait_until};

/// Runs `snapshot restore` with `arguments`, and returns its standard output. etcd 3.4 has no
/// `etcdutl`, and 3.6 has removed that command from `etcdctl`.
#[track_caller]
pub fn run_snapshot_restore(arguments: &[&str]) -> String {
    let has_etcdutl = Command::new("etcdutl").arg("version").output().is_ok();
    let program = if has_etcdutl { "etcdutl" } else { "etcdctl" };
    run_program(program, &[&["snapshot", "restore"], arguments].concat())
}

/// An etcd member, or its tracer, that the test started itself. Dropping it kills the process.
pub struct EtcdProcess(Child);

impl EtcdProcess {
    /// `command_line` is the result of `read_command_line`.
    pub fn start(command_line: &str, extra_option: &str) -> Self {
        let mut arguments = command_line.split_terminator('\0');
        let mut command = Command::new(arguments.next().unwrap());
        Self(command.args(arguments).arg(extra_option).stderr(Stdio::null()).spawn().unwrap())
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.0)
    }
}

impl Drop for EtcdProcess {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

impl TestCluster {
    /// Blocks each sync of `member`, as a hung disk does, until the returned tracer is dropped.
    pub fn block_syncs(&self, member: &str) -> EtcdProcess {
        let pid = self.get_process(member).read_pid().unwrap().as_raw_nonzero().to_string();
        let mut command = Command::new("strace");
        command.args(["-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync,fsync", "-p", &pid]);
        command.args(["-e", "inject=fdatasync,fsync:delay_enter=600s"]);
        let tracer = EtcdProcess(command.spawn().expect("strace is on PATH"));
        wait_until("strace has attached to every thread", || {
            let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
            let mut statuses =
                tasks.flat_map(|it| std::fs::read_to_string(it.path().join("status")));
            statuses.find(|status| status.contains("TracerPid:\t0\n")).map_or(Ok(()), Err)
        });
        tracer
    }

    /// Returns the ids of `member` and of its leader.
    fn read_etcd_ids(&self, member: &str) -> (u64, Option<u64>) {
        let text = self.run_etcdctl(member, &["endpoint", "status", "--write-out=json"]);
        let status = &serde_json::from_str::<serde_json::Value>(&text).unwrap()[0]["Status"];
        (status["header"]["member_id"].as_u64().unwrap(), status["leader"].as_u64())
    }

    pub fn find_etcd_leader(&self) -> Option<&str> {
        let mut members = self.select_processes("etcd").into_iter().map(|it| it.name.as_str());
        let is_leader = |(id, leader)| leader == Some(id);
        members.find(|member| is_leader(self.read_etcd_ids(member)))
    }

    pub fn move_etcd_leader(&self, target: &str) {
        let target_id = self.read_etcd_ids(target).0;
        wait_until(&format!("{target} is the leader"), || match self.find_etcd_leader() {
            Some(leader) if leader == target => Ok(()),
            Some(leader) => {
                Err(self.try_etcdctl(leader, &["move-leader", &format!("{target_id:x}")]).err())
            }
            None => Err(None),
        });
    }

    pub fn read_command_line(&self, process: &str) -> String {
        let pid = self.get_process(process).read_pid().unwrap().as_raw_nonzero();
        std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap()
    }

    pub fn restart_etcd_with_option(&self, member: &str, option: &str) -> EtcdProcess {
        let command_line = self.read_command_line(member);
        self.stop(&[member]);
        EtcdProcess::start(&command_line, option)
    }

    /// Returns a client of all etcd members.
    pub fn connect_etcd(&self) -> Client {
        let members = self.select_processes("etcd").into_iter();
        let addresses = members.map(|member| self.read_manifest_field(&member.name, "address"));
        self.connect_endpoints(&addresses.map(|it| format!("https://{it}")).collect::<Vec<_>>())
    }

    pub fn connect_endpoints(&self, endpoints: &[String]) -> Client {
        let credentials = Credentials::load(&self.get_credentials_dir("operator/admin")).unwrap();
        Disk::block_on(async { Client::new(endpoints, &credentials).unwrap() })
    }

    /// Repeats `etcdctl` against `member` until it succeeds, and returns its standard output.
    pub fn run_etcdctl(&self, member: &str, command: &[&str]) -> String {
        wait_until(&format!("etcdctl {command:?} succeeds"), || self.try_etcdctl(member, command))
    }

    pub fn try_etcdctl(&self, member: &str, command: &[&str]) -> Result<String, Output> {
        let endpoint = format!("https://{}", self.read_manifest_field(member, "address"));
        let output = Command::new("etcdctl")
            .current_dir(self.get_credentials_dir("operator/admin"))
            .args(["--cacert=ca-cert.pem", "--cert=cert.pem", "--key=key.pem"])
            .args(["--endpoints", &endpoint])
            .args(command)
            .output()
            .expect("etcdctl is on PATH");
        if output.status.success() {
            Ok(String::from_utf8(output.stdout).unwrap())
        } else {
            Err(output)
        }
    }

    /// Returns the endpoint of a proxy for `etcd-0`. It calls `should_forward` before it passes on
    /// any bytes from etcd, and closes the connection instead if that returns false.
    pub fn start_etcd_proxy(
        &self,
        should_forward: impl Fn() -> bool + Send + Sync + 'static,
    ) -> String {
        self.start_member_proxy("etcd-0", should_forward)
    }

    /// Like `start_etcd_proxy`, for `member`.
    pub fn start_member_proxy(
        &self,
        member: &str,
        should_forward: impl Fn() -> bool + Send + Sync + 'static,
    ) -> String {
        self.start_proxy(member, move |client, server| {
            thread::scope(|scope| {
                scope.spawn(|| forward_bytes(client, server, &|| true));
                forward_bytes(server, client, &should_forward).ok();
            })
        })
    }

    /// Returns the endpoint of a proxy for `etcd-0`, which `capture` controls.
    pub fn start_capturing_proxy(&self, capture: Arc<RequestCapture>) -> String {
        self.start_proxy("etcd-0", move |client, server| {
            thread::scope(|scope| {
                scope.spawn(|| capture.forward_requests(client, server));
                forward_bytes(server, client, &|| true).ok();
            })
        })
    }

    /// Restarts `node` behind a proxy. A connection stalls for good once `partition_count` changes.
    pub fn start_node_proxy(&self, node: &str, partition_count: Arc<AtomicUsize>) {
        let endpoint = self.start_proxy(node, move |client, server| {
            let initial_count = partition_count.load(Ordering::SeqCst);
            let should_forward = || {
                while partition_count.load(Ordering::SeqCst) != initial_count {
                    thread::park();
                }
                true
            };
            thread::scope(|scope| {
                scope.spawn(|| forward_bytes(client, server, &should_forward));
                forward_bytes(server, client, &should_forward).ok();
            })
        });
        self.advertise_node_address(node, &endpoint.replace("https://", ""));
    }

    /// Restarts `node`, so that the other processes connect to `address`.
    pub fn advertise_node_address(&self, node: &str, address: &str) {
        self.stop(&[node]);
        self.edit_config(node, |config| {
            config.insert("advertised_address".into(), address.into());
        });
        self.start_processes(&[node]);
    }

    fn start_proxy(
        &self,
        process: &str,
        serve: impl Fn(&TcpStream, &TcpStream) + Send + Sync + 'static,
    ) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("https://{}", listener.local_addr().unwrap());
        let (address, serve) = (self.read_manifest_field(process, "address"), Arc::new(serve));
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(&address) else { continue };
                let serve = serve.clone();
                thread::spawn(move || serve(&client, &server));
            }
        });
        endpoint
    }

    /// Restarts `process` with `endpoint` as its only etcd member.
    pub fn redirect_etcd_endpoint(&self, process: &str, endpoint: &str) {
        self.stop(&[process]);
        self.edit_config(process, |config| {
            config.insert("etcd_endpoints".into(), vec![endpoint].into());
        });
        let previous_count = self.count_identifications(process);
        self.start_processes(&[process]);
        // A `RequestCapture` would take the handshake of that extra connection for a record.
        if process.starts_with("controller") {
            self.wait_for_identification(process, previous_count);
        }
    }

    /// Returns how often `controller` has read the process start time of an etcd member.
    pub fn count_identifications(&self, controller: &str) -> usize {
        let log = std::fs::read(&self.get_process(controller).log_file).unwrap();
        String::from_utf8_lossy(&log).matches("identified the process of an etcd member").count()
    }

    pub fn wait_for_identification(&self, controller: &str, previous_count: usize) {
        wait_until("the controller identifies an etcd process", || {
            (self.count_identifications(controller) > previous_count).then_some(()).ok_or(())
        });
    }
}

/// Delays one request that carries a volume's record, while its sender times out.
#[derive(Default)]
pub struct RequestCapture(Mutex<CaptureState>);

#[derive(Default)]
enum CaptureState {
    #[default]
    Forwarding,
    Armed,
    /// The request's connection is cut off for good, and so is each one that is used in this state.
    Captured(TcpStream, Vec<u8>),
}

impl RequestCapture {
    /// Every read and lease renewal is shorter.
    const MIN_RECORD_BYTES: usize = 1000;

    pub fn arm_capture(&self) {
        *self.0.lock().unwrap() = CaptureState::Armed;
    }

    pub fn has_captured(&self) -> bool {
        matches!(*self.0.lock().unwrap(), CaptureState::Captured(..))
    }

    /// Forwards new connections again. Returns the request and its connection to etcd.
    pub fn take_request(&self) -> (TcpStream, Vec<u8>) {
        match std::mem::take(&mut *self.0.lock().unwrap()) {
            CaptureState::Captured(server, request) => (server, request),
            _ => panic!("no request was captured"),
        }
    }

    fn forward_requests(&self, mut client: &TcpStream, mut server: &TcpStream) -> io::Result<()> {
        server.set_nodelay(true)?;
        let mut buffer = vec![0; 64 << 10];
        while let Ok(length @ 1..) = client.read(&mut buffer) {
            let mut state = self.0.lock().unwrap();
            match *state {
                CaptureState::Armed if length >= Self::MIN_RECORD_BYTES => {
                    *state = CaptureState::Captured(server.try_clone()?, buffer[..length].into());
                    return Ok(());
                }
                CaptureState::Captured(..) => break,
                _ => server.write_all(&buffer[..length])?,
            }
        }
        server.shutdown(Shutdown::Both)
    }
}

fn forward_bytes(
    mut source: &TcpStream,
    mut target: &TcpStream,
    should_forward: &dyn Fn() -> bool,
) -> io::Result<()> {
    target.set_nodelay(true)?;
    let mut buffer = vec![0; 64 << 10];
    while let Ok(length @ 1..) = source.read(&mut buffer)
        && should_forward()
    {
        target.write_all(&buffer[..length])?;
    }
    target.shutdown(Shutdown::Both)
}
