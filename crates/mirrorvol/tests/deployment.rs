//! Configuration files, the reference pages and the Debian package. No cluster runs here.

use std::{fs, path::Path, process::Command};

use regex::Regex;
use tempfile::TempDir;
use toml::Table;

const BINARY: &str = env!("CARGO_BIN_EXE_mirrorvol");
const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const ROLES: [&str; 3] = ["node", "gateway", "controller"];

/// Returns the standard output of a success, or the standard error of a failure.
fn run_command(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

fn read_repository_file(path: &str) -> String {
    fs::read_to_string(Path::new(REPOSITORY).join(path)).unwrap()
}

fn read_example(role: &str) -> String {
    let template = read_repository_file(&format!("packaging/examples/{role}.toml"));
    template.replace("@NAME@", "store-1").replace("@RACK@", "rack-1")
}

/// Returns the effective configuration of the file `directory/config.toml` with content `text`.
fn load_config(
    directory: &Path,
    role: &str,
    text: &impl AsRef<[u8]>,
    options: &[&str],
) -> Result<Table, String> {
    let path = directory.join("config.toml");
    fs::write(&path, text).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["serve", role, "--print-config", "--config"]).arg(path).args(options);
    run_command(&mut command).map(|output| output.parse().unwrap())
}

fn read_help(command: &[&str]) -> String {
    run_command(Command::new(BINARY).args(command).arg("-h")).unwrap()
}

#[test]
fn example_files_load_and_an_unknown_key_is_named() {
    let directory = TempDir::new().unwrap();
    for role in ROLES {
        let example = read_example(role);
        let config = load_config(directory.path(), role, &example, &[]).unwrap();
        assert_eq!(config["name"].as_str(), Some("store-1"));
        let misspelled = example.replace("credentials_dir", "credential_dir");
        let error = load_config(directory.path(), role, &misspelled, &[]).unwrap_err();
        assert!(error.contains("unknown field `credential_dir`"), "{error}");
    }
    let text = read_example("controller") + "[policy]\nscrub_intervall = '1d'";
    let error = load_config(directory.path(), "controller", &text, &[]).unwrap_err();
    assert!(error.contains("unknown field `scrub_intervall`"), "{error}");
}

#[test]
fn options_override_the_file_and_its_paths_start_at_its_directory() {
    let directory = TempDir::new().unwrap();
    let text = read_example("node").replace("/var/lib/mirrorvol/", "") + "log_bytes = '1 GiB'";
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let config = load_config(directory.path(), "node", &text, &["--rack=other"]).unwrap();
    assert_eq!(config["rack"].as_str(), Some("other"));
    assert_eq!(config["log_bytes"].as_integer(), Some(1 << 30));
    assert_eq!(config["data_dir"].as_str(), directory.path().join("store-1").to_str());
}

#[test]
fn path_with_an_unexpanded_tilde_is_refused() {
    let directory = TempDir::new().unwrap();
    let example = read_example("node");
    for (text, options) in
        [(example.replace("/var/lib", "~"), &[][..]), (example, &["--data-dir=~/data"])]
    {
        let error = load_config(directory.path(), "node", &text, options).unwrap_err();
        assert!(error.contains("data_dir") && error.contains("not expanded"), "{error}");
    }
}

#[test]
fn every_duration_setting_refuses_the_ambiguous_unit() {
    let directory = TempDir::new().unwrap();
    let option_pattern = Regex::new(r"(--[a-z-]+) <(VALUE|DURATION)>").unwrap();
    for role in ROLES {
        for option in option_pattern.captures_iter(&read_help(&["serve", role])) {
            match load_config(directory.path(), role, &read_example(role), &[&option[1], "90M"]) {
                Ok(config) => assert!(config.to_string().contains("90M"), "{config}"),
                Err(error) => assert_eq!(error.contains("ambiguous"), &option[2] == "DURATION"),
            }
        }
    }
    let text = read_example("controller") + "[policy]\nnode_replacement_delay = '90M'";
    let error = load_config(directory.path(), "controller", &text, &[]).unwrap_err();
    assert!(error.contains("policy.node_replacement_delay: the unit M is ambiguous"), "{error}");
}

#[test]
fn files_with_a_byte_order_mark_are_decoded() {
    let directory = TempDir::new().unwrap();
    let encoders: [fn(String) -> Vec<u8>; 2] =
        [String::into_bytes, |text| text.encode_utf16().flat_map(u16::to_le_bytes).collect()];
    for encode_text in encoders {
        let content = encode_text(format!("\u{feff}{}", read_example("node")));
        let config = load_config(directory.path(), "node", &content, &[]).unwrap();
        assert_eq!(config["rack"].as_str(), Some("rack-1"));

        let text = format!("\u{feff}{}", read_repository_file("packaging/examples/cluster.json"));
        let error = load_cluster_file(directory.path(), &encode_text(text));
        assert!(error.contains("credentials/operator/admin/"), "{error}");
    }
}

/// Returns the error of a command whose cluster file has `content`, and that has no credentials.
fn load_cluster_file(directory: &Path, content: &[u8]) -> String {
    fs::write(directory.join("cluster.json"), content).unwrap();
    run_command(Command::new(BINARY).args(["node", "list", "--cluster"]).arg(directory))
        .unwrap_err()
}

#[test]
fn file_of_another_kind_gets_a_short_error() {
    let directory = TempDir::new().unwrap();
    let long_string = format!("{:?}", "a".repeat(1 << 20));
    let cases = [
        (vec![0; 20 << 20], "at most 16 MiB"),
        (vec![0; 1 << 20], "a text file in UTF-8"),
        (vec![0xe9; 1 << 20], "a text file in UTF-8"),
        (format!("{long_string} = 1").into_bytes(), "aaa..."),
        (long_string.into_bytes(), "aaa..."),
    ];
    for (content, expected) in cases {
        let config_error = load_config(directory.path(), "node", &content, &[]).unwrap_err();
        for error in [config_error, load_cluster_file(directory.path(), &content)] {
            assert!(error.len() < 4096, "the error has {} bytes", error.len());
            assert!(error.contains(expected), "{error}");
        }
    }
}

#[test]
fn configuration_page_lists_every_key() {
    let page = read_repository_file("docs/configuration.md").replace('_', "-");
    let option_pattern = Regex::new(r"(?m)^ +--([a-z-]+)").unwrap();
    for role in ROLES {
        let help = read_help(&["serve", role]);
        assert!(option_pattern.is_match(&help));
        let (own_help, _) = help.split_once("Cluster options").unwrap();
        for option in option_pattern.captures_iter(own_help) {
            let key = option[1].trim_start_matches("policy-");
            assert!(
                page.contains(&format!("{key}`")) || key == "config",
                "docs/configuration.md lacks {key}"
            );
        }
    }
}

#[test]
fn command_page_lists_every_command() {
    fn check_command(page: &str, command: &[&str]) {
        let help = read_help(command);
        let Some((_, list)) = help.split_once("Commands:\n") else {
            let name = command.join(" ");
            return assert!(page.contains(&format!("`{name}")), "docs/cli.md lacks {name}");
        };
        let lines = list.lines().take_while(|line| !line.is_empty());
        let names = lines.filter_map(|line| line[2..].split(' ').next());
        for name in names.filter(|name| !["", "help"].contains(name)) {
            check_command(page, &[command, &[name]].concat());
        }
    }
    check_command(&read_repository_file("docs/cli.md"), &[]);
}

#[test]
fn package_holds_a_working_binary_and_the_files_that_the_guide_uses() {
    let directory = TempDir::new().unwrap();
    let mut build = Command::new(Path::new(REPOSITORY).join("scripts/build-package"));
    let package = run_command(build.arg(directory.path()).arg(BINARY)).unwrap();
    let root = directory.path().join("root");
    run_command(Command::new("dpkg-deb").args(["--extract", package.trim()]).arg(&root)).unwrap();

    let version = run_command(Command::new(root.join("usr/bin/mirrorvol")).arg("--version"));
    assert_eq!(version, run_command(Command::new(BINARY).arg("--version")));
    let version = version.unwrap();
    assert!(
        version.starts_with(concat!("mirrorvol ", env!("CARGO_PKG_VERSION"), " (")),
        "{version}"
    );
    let guide = read_repository_file("docs/deployment.md");
    let example_pattern = Regex::new(r"usr/share/mirrorvol/[\w.]+").unwrap();
    let expected_paths = [
        "lib/systemd/system/mirrorvol-node@.service",
        "usr/share/man/man1/mirrorvol-serve-node.1.gz",
        "usr/share/bash-completion/completions/mirrorvol",
    ];
    for path in example_pattern.find_iter(&guide).map(|path| path.as_str()).chain(expected_paths) {
        assert!(fs::read(root.join(path)).is_ok_and(|bytes| !bytes.is_empty()), "{path}");
    }
}

#[test]
fn credentials_of_a_replaced_machine_are_renewed_as_the_refusal_advises() {
    let directory = TempDir::new().unwrap();
    let root = directory.path().join("credentials of the cluster");
    let run_action = |action| {
        let mut command = Command::new(BINARY);
        run_command(command.args(["credentials", action, "--node=store-1", "--dir"]).arg(&root))
    };
    run_action("create").unwrap();
    let read_key = || fs::read(root.join("node/store-1/key.pem")).unwrap();
    let (error, former_key) = (run_action("issue").unwrap_err(), read_key());
    let advice = error.split('`').find(|part| part.contains("renew")).expect(&error);
    run_command(Command::new(BINARY).args(&shlex::split(advice).unwrap()[1..])).unwrap();
    assert_ne!(read_key(), former_key);
}

#[test]
fn rate_may_be_written_per_second() {
    let directory = TempDir::new().unwrap();
    let text = read_example("node") + "resync_bytes_per_second = '125MB/s'";
    let config = load_config(directory.path(), "node", &text, &[]).unwrap();
    assert_eq!(config["resync_bytes_per_second"].as_integer(), Some(125_000_000));
}
