//! TCP ports for local clusters.
//!
//! A port must stay free while its process is stopped. So ports are taken from outside the kernel's
//! ephemeral range, and are recorded in a per-user file for as long as their cluster exists.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fs::{self, File},
    io::{BufRead, BufReader},
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

use super::{directories::open_state_directory, manifest::lock_directory};

const FIRST_PORT: u16 = 10_000;

/// Reserves `count` ports for as long as the path `holder` exists.
pub fn reserve_ports(holder: &Path, count: usize) -> Result<Vec<u16>> {
    let state_directory = open_state_directory()?;
    let _lock = lock_directory(&state_directory)?;
    let path = state_directory.join("ports.json");
    // Without the file, only the ports of stopped processes can collide.
    let mut reservations: BTreeMap<PathBuf, Vec<u16>> =
        serde_json::from_slice(&fs::read(&path).unwrap_or_default()).unwrap_or_default();
    reservations.retain(|other, _| other != holder && other.exists());
    let reserved: HashSet<_> = reservations.values().flatten().copied().collect();

    let ephemeral_ports = read_ephemeral_range()?;
    let (fallback_ports, mut candidates): (Vec<_>, Vec<_>) =
        (FIRST_PORT..=u16::MAX).partition(|port| ephemeral_ports.contains(port));
    // A random start separates the clusters of different users.
    let start_index = fastrand::usize(..=candidates.len());
    candidates.rotate_left(start_index);
    candidates.extend(fallback_ports);
    let is_free = |port: &u16| {
        !reserved.contains(port) && TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok()
    };
    let ports: Vec<_> = candidates.into_iter().filter(is_free).take(count).collect();
    ensure!(
        ports.len() == count,
        "the cluster needs {count} TCP ports and {} are free: delete unused clusters (see {path:?})",
        ports.len()
    );
    reservations.insert(holder.into(), ports.clone());
    fs::write(&path, serde_json::to_vec(&reservations)?)?;
    Ok(ports)
}

/// Returns the inode of each socket that listens on an IPv4 port of the loopback address.
pub fn list_listeners() -> Result<HashMap<u16, u64>> {
    const PATH: &str = "/proc/net/tcp";
    const LISTEN_STATE: &str = "0A";
    let file = File::open(PATH).with_context(|| format!("cannot read {PATH}"))?;
    let mut listeners = HashMap::new();
    for line in BufReader::new(file).lines().skip(1) {
        let line = line?;
        let fields: Vec<_> = line.split_whitespace().collect();
        // The kernel lists the listeners first.
        let [_, address, _, LISTEN_STATE, _, _, _, _, _, inode, ..] = fields[..] else { break };
        let (host, port) = address.split_once(':').with_context(|| format!("invalid {PATH}"))?;
        let host = Ipv4Addr::from(u32::from_str_radix(host, 16)?.to_ne_bytes());
        if host == Ipv4Addr::LOCALHOST || host.is_unspecified() {
            listeners.insert(u16::from_str_radix(port, 16)?, inode.parse()?);
        }
    }
    Ok(listeners)
}

fn read_ephemeral_range() -> Result<std::ops::RangeInclusive<u16>> {
    const PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";
    let text = fs::read_to_string(PATH).with_context(|| format!("cannot read {PATH}"))?;
    let (first, last) = text.trim().split_once('\t').with_context(|| format!("invalid {PATH}"))?;
    Ok(first.parse()?..=last.parse()?)
}
