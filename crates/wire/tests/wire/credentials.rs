//! Issuing and loading credentials.

use std::{fs, os::unix::fs::PermissionsExt};

use mirrorvol_wire::{
    Authority, Credentials, CredentialsError, Identity, Role,
    credentials::{KEY_FILE, OperatorToken},
};

use crate::fixture::{TestCluster, parse_name};

#[test]
fn every_role_keeps_its_identity_in_private_files() {
    let cluster = TestCluster::new();
    let (cluster_id, name) = (cluster.authority.get_cluster_id(), parse_name("Rack_1..Node-"));
    for role in Role::ALL {
        let path = cluster.issue_directory(role, name.as_str());
        let credentials = Credentials::load_for(&path, role, &name).unwrap();
        assert_eq!(credentials.get_identity(), &Identity { cluster_id, role, name: name.clone() });
        let expects_token = matches!(role, Role::Controller | Role::Operator);
        assert_eq!(OperatorToken::load(&path).is_ok(), expects_token, "{role}");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o700);
        for entry in fs::read_dir(&path).unwrap() {
            assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
        }
    }
}

#[test]
fn keys_are_p256() {
    let cluster = TestCluster::new();
    let pem = fs::read_to_string(cluster.issue_directory(Role::Node, "name").join(KEY_FILE));
    let key = rcgen::KeyPair::from_pem(&pem.unwrap()).unwrap();
    assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
}

#[test]
fn token_matches_only_its_cluster() {
    let load_token = |cluster: &TestCluster, role| {
        OperatorToken::load(&cluster.issue_directory(role, "name")).unwrap()
    };
    let cluster = TestCluster::new();
    let token = load_token(&cluster, Role::Controller);
    assert!(token.matches_token(load_token(&cluster, Role::Operator).as_str()));
    assert!(!token.matches_token(load_token(&TestCluster::new(), Role::Operator).as_str()));
    assert!(!token.matches_token(""));
}

#[test]
fn existing_authority_is_not_overwritten() {
    let TestCluster { authority, directory } = TestCluster::new();
    authority.save(directory.path()).unwrap();
    let result = Authority::generate().unwrap().save(directory.path());
    assert!(matches!(result, Err(CredentialsError::AlreadyExists { .. })));
    assert_eq!(
        Authority::load(directory.path()).unwrap().get_cluster_id(),
        authority.get_cluster_id()
    );
}

#[test]
fn wrong_name_and_foreign_key_are_refused() {
    let cluster = TestCluster::new();
    let [first, second] = ["a", "b"].map(|name| cluster.issue_directory(Role::Node, name));
    let result = Credentials::load_for(&first, Role::Node, &parse_name("b"));
    assert!(matches!(result, Err(CredentialsError::WrongIdentity { .. })));
    fs::copy(second.join(KEY_FILE), first.join(KEY_FILE)).unwrap();
    assert!(matches!(Credentials::load(&first), Err(CredentialsError::Invalid { .. })));
}

#[test]
fn invalid_and_reserved_hosts_are_refused() {
    let TestCluster { authority, directory } = TestCluster::new();
    for host in ["a b", "*.example.com", "ETCD.mirrorvol.internal."] {
        let (name, hosts) = (parse_name("node"), [host.into()]);
        let result = authority.issue_credentials(Role::Node, &name, &hosts, directory.path());
        assert!(matches!(result, Err(CredentialsError::InvalidHost(_))), "{host}");
    }
}
