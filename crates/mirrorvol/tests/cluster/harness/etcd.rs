//! Direct access to the cluster's etcd, and a proxy that lets a test act before each reply.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Command,
    sync::Arc,
    thread,
};

use mirrorvol_metadata::Client;
use mirrorvol_wire::Credentials;

use super::{Disk, TestCluster, wait_until};

impl TestCluster {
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
        let endpoint = format!("https://{}", self.read_manifest_field(member, "address"));
        let output = wait_until(&format!("etcdctl {command:?} succeeds"), || {
            let output = Command::new("etcdctl")
                .current_dir(self.get_credentials_dir("operator/admin"))
                .args(["--cacert=ca-cert.pem", "--cert=cert.pem", "--key=key.pem"])
                .args(["--endpoints", &endpoint])
                .args(command)
                .output()
                .expect("etcdctl is on PATH");
            if output.status.success() { Ok(output.stdout) } else { Err(output) }
        });
        String::from_utf8(output).unwrap()
    }

    /// Returns the endpoint of a proxy for `etcd-0`. It calls `should_forward` before it passes on
    /// any bytes from etcd, and closes the connection instead if that returns false.
    pub fn start_etcd_proxy(
        &self,
        should_forward: impl Fn() -> bool + Send + Sync + 'static,
    ) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("https://{}", listener.local_addr().unwrap());
        let address = self.read_manifest_field("etcd-0", "address");
        let should_forward = Arc::new(should_forward);
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(&address) else { continue };
                let should_forward = should_forward.clone();
                thread::spawn(move || {
                    thread::scope(|scope| {
                        scope.spawn(|| forward_bytes(&client, &server, &|| true));
                        forward_bytes(&server, &client, &*should_forward)
                    })
                });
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
        self.start_processes(&[process]);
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
