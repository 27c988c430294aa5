//! The revocation of an etcd member's certificate.

use std::fs;

use crate::harness::{Disk, TestCluster, Topology, scenario::assert_contains, wait_until};

#[test]
fn revocation_of_a_running_members_certificate_is_refused() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    let revoke = ["revoke", "etcd/etcd-2", "--yes"];
    let message = cluster.run_credentials_command(&revoke).unwrap_err();
    let address = cluster.read_manifest_field("etcd-2", "address");
    assert_contains(&message, &format!("the etcd member https://{address} is running"));

    cluster.stop(&["etcd-2"]);
    wait_until("the revocation succeeds", || cluster.run_credentials_command(&revoke));
}

#[test]
fn client_closes_and_refuses_connections_to_a_revoked_member() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    let address = cluster.read_manifest_field("etcd-2", "address");
    let client = cluster.connect_endpoints(&[format!("https://{address}")]);
    let send_request = || Disk::block_on(client.list_daemon_certificates());
    wait_until("the member answers", send_request);

    cluster.run_credentials_command(&["revoke", "etcd/etcd-2", "--force", "--yes"]).unwrap();
    let der = fs::read(cluster.get_credentials_dir("authority/revoked.crl")).unwrap();
    let credentials = client.get_credentials();
    credentials.get_revocations().extend_list(credentials.verify_revocation_list(der).unwrap());
    let error = wait_until("the client refuses the member", || send_request().err().ok_or(()));
    assert_contains(&error.to_string(), "the member's certificate is revoked");
    cluster.run(&["node", "list"]);

    cluster.run_credentials_command(&["renew", "etcd/etcd-2"]).unwrap();
    wait_until("the renewed member answers", send_request);
}

#[test]
fn cluster_status_names_the_revocation_of_a_running_member() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    let address = cluster.read_manifest_field("etcd-2", "address");
    cluster.run_credentials_command(&["revoke", "etcd/etcd-2", "--force", "--yes"]).unwrap();
    let expected = format!("{address} is not used: the member's certificate is revoked");
    cluster.wait_for_cluster("names the revocation", |status| {
        status.warnings.iter().any(|warning| warning.contains(&expected))
    });
}
