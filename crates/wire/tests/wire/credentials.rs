//! Issuing and loading credentials.

use std::{fs, os::unix::fs::PermissionsExt, sync::Arc, time::SystemTime};

use mirrorvol_wire::{
    Authority, Credentials, CredentialsError, Identity, Role,
    credentials::{
        ApiToken, CA_CERTIFICATE_FILE, CredentialsTree, DEFAULT_VALIDITY, KEY_FILE, RotationStep,
        Serial, TokenError, TokenVerifier,
    },
};
use rustls::{
    ClientConfig, HandshakeKind, RootCertStore,
    client::Resumption,
    pki_types::{CertificateDer, pem::PemObject},
    version,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::fixture::{TestCluster, parse_name};

#[test]
fn every_role_keeps_its_identity_in_private_files() {
    let cluster = TestCluster::new();
    let (cluster_id, name) = (cluster.authority.get_cluster_id(), parse_name("Rack_1..Node-"));
    for role in Role::ALL {
        let path = cluster.issue_directory(role, name.as_str());
        let credentials = Credentials::load_for(&path, role, &name).unwrap();
        assert_eq!(credentials.get_identity(), &Identity { cluster_id, role, name: name.clone() });
        let expects_token = matches!(role, Role::Operator | Role::Viewer);
        assert_eq!(ApiToken::load(&path).is_ok(), expects_token, "{role}");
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
fn token_is_valid_only_unchanged_in_its_cluster_and_until_it_expires() {
    let load_token = |cluster: &TestCluster| {
        ApiToken::load(&cluster.issue_directory(Role::Viewer, "a.b")).unwrap().as_str().to_owned()
    };
    let cluster = TestCluster::new();
    let verifier = TokenVerifier::new(&cluster.issue_credentials(Role::Controller, "c")).unwrap();
    let (token, name, now) = (load_token(&cluster), parse_name("a.b"), SystemTime::now());
    let (role, holder, _) = verifier.verify_token(&token, now).unwrap();
    assert_eq!((role, holder), (Role::Viewer, name.clone()));
    assert_eq!(
        verifier.verify_token(&token, now + 2 * DEFAULT_VALIDITY),
        Err(TokenError::Expired(name))
    );
    for token in
        [load_token(&TestCluster::new()), token.replace("viewer", "operator"), String::new()]
    {
        assert_eq!(verifier.verify_token(&token, now), Err(TokenError::Invalid), "{token}");
    }
}

#[test]
fn only_a_longer_list_of_the_own_authority_changes_the_revocations() {
    let cluster = TestCluster::new();
    let credentials = cluster.issue_credentials(Role::Node, "a");
    let serials = [credentials.get_certificate().serial].into();
    let foreign = TestCluster::new().authority.sign_revocation_list(&serials).unwrap();
    assert!(credentials.verify_revocation_list(foreign.get_der().into()).is_err());
    let extend_list = |serials| {
        let der = cluster.authority.sign_revocation_list(&serials).unwrap().get_der().into();
        credentials.get_revocations().extend_list(credentials.verify_revocation_list(der).unwrap())
    };
    assert!(extend_list(serials) && !extend_list([].into()));
    assert!(credentials.get_revocations().is_revoked(&credentials.get_certificate()));
}

#[test]
fn only_a_longer_list_replaces_one_of_an_unknown_authority() {
    let sign_list = |count| {
        let serials = (1..=count).map(|it| Serial::from_hex(&format!("{it}").repeat(16)).unwrap());
        TestCluster::new().authority.sign_revocation_list(&serials.collect()).unwrap()
    };
    let (longer, shorter) = (sign_list(2), sign_list(1));
    assert!(longer.is_later_than(shorter.get_der()) && !shorter.is_later_than(longer.get_der()));
    assert!(!longer.is_later_than(longer.get_der()));
    assert!(shorter.is_later_than(b"") && shorter.is_later_than(b"no list"));
}

#[tokio::test]
async fn server_resumes_no_session() {
    let cluster = TestCluster::new();
    let server_config = cluster.issue_credentials(Role::Gateway, "a").build_server_config();
    let acceptor = TlsAcceptor::from(Arc::new(server_config));
    let own_config = cluster.issue_credentials(Role::Node, "b").build_client_config();
    for version in [&version::TLS12, &version::TLS13] {
        let mut config = ClientConfig::builder_with_provider(own_config.crypto_provider().clone())
            .with_protocol_versions(&[version])
            .unwrap()
            .with_root_certificates(load_roots(&cluster))
            .with_client_cert_resolver(own_config.client_auth_cert_resolver.clone());
        config.resumption = Resumption::default();
        let connector = TlsConnector::from(Arc::new(config));
        for _ in 0..2 {
            let (client, server) = tokio::io::duplex(1 << 16);
            let connection = connector.connect(Role::Gateway.get_server_name(), client);
            let (mut client, mut server) =
                tokio::try_join!(connection, acceptor.accept(server)).unwrap();
            // The client receives any ticket before this byte.
            server.write_u8(1).await.unwrap();
            client.read_u8().await.unwrap();
            assert_eq!(
                server.get_ref().1.handshake_kind(),
                Some(HandshakeKind::Full),
                "{version:?}"
            );
        }
    }
}

fn load_roots(cluster: &TestCluster) -> RootCertStore {
    let path = cluster.issue_directory(Role::Node, "c").join(CA_CERTIFICATE_FILE);
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(path).unwrap()).unwrap();
    roots
}

#[test]
fn renewal_is_reloaded_and_both_issues_outlive_the_directory() {
    let (root, name) = (tempfile::tempdir().unwrap(), parse_name("a"));
    let tree = CredentialsTree::create(root.path()).unwrap();
    let directory = tree.issue_credentials(Role::Node, &name, &[], DEFAULT_VALIDITY).unwrap();
    let credentials = Credentials::load(&directory).unwrap();
    let first = credentials.get_certificate();
    tree.renew_credentials(Role::Node, &name, 2 * DEFAULT_VALIDITY).unwrap();
    assert!(credentials.reload_files().unwrap() && !credentials.reload_files().unwrap());
    let second = credentials.get_certificate();
    assert!(second.expiry_seconds > first.expiry_seconds);
    fs::remove_dir_all(directory).unwrap();
    assert!(credentials.reload_files().is_err());
    assert_eq!(tree.list_serials(Role::Node, &name).unwrap(), [first.serial, second.serial].into());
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

#[test]
fn interrupted_step_is_completed_and_each_state_of_the_tree_is_compatible_with_the_next() {
    let (root, name) = (tempfile::tempdir().unwrap(), parse_name("a"));
    let tree = CredentialsTree::create(root.path()).unwrap();
    let directories = Role::ALL.map(|it| tree.issue_credentials(it, &name, &[], DEFAULT_VALIDITY));
    let load_all =
        || directories.each_ref().map(|it| Credentials::load(it.as_ref().unwrap()).unwrap());
    let mut previous = load_all();
    for step in RotationStep::ALL {
        // The process ends after it has recorded the step.
        CredentialsTree::open(root.path()).unwrap().advance_rotation().unwrap();
        let tree = CredentialsTree::open(root.path()).unwrap();
        tree.apply_rotation_step(DEFAULT_VALIDITY).unwrap();
        let current = load_all();
        tree.apply_rotation_step(DEFAULT_VALIDITY).unwrap();
        for (first, repeated) in current.iter().zip(load_all()) {
            assert_eq!(first.get_certificate(), repeated.get_certificate(), "{step:?}");
        }
        for verifier in previous.iter().chain(&current) {
            for peer in previous.iter().chain(&current) {
                assert!(
                    !verifier.get_revocations().is_revoked(&peer.get_certificate()),
                    "{step:?}"
                );
            }
        }
        previous = current;
    }
    let retired = tree.get_authority().get_name();
    assert!(previous.iter().all(|it| !it.list_trusted_authorities().contains(retired)));
}

#[test]
fn reload_refuses_a_bundle_without_the_issuer_of_the_own_certificate() {
    let (root, name) = (tempfile::tempdir().unwrap(), parse_name("a"));
    let mut tree = CredentialsTree::create(root.path()).unwrap();
    let directory = tree.issue_credentials(Role::Node, &name, &[], DEFAULT_VALIDITY).unwrap();
    let credentials = Credentials::load(&directory).unwrap();
    tree.advance_rotation().unwrap();
    let successor = tree.get_authority_directory().join("next").join(CA_CERTIFICATE_FILE);
    fs::copy(successor, directory.join(CA_CERTIFICATE_FILE)).unwrap();
    assert!(matches!(credentials.reload_files(), Err(CredentialsError::UntrustedIssuer(_))));
    assert!(!credentials.get_revocations().is_revoked(&credentials.get_certificate()));
}
