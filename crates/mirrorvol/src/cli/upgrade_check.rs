//! `mirrorvol cluster upgrade check`: the preconditions of an upgrade to this build.
//!
//! The controller runs an earlier release, so these types have only fields that every release has,
//! or that have a default.

use anyhow::{Result, anyhow};
use mirrorvol_api::routes;
use mirrorvol_core::format::Format;
use serde::{Deserialize, de::IgnoredAny};

use super::{Context, format::format_names};
use crate::checklist::Checklist;

/// Formats 1 to 3 lack the reserve file, which a node creates at its first start.
const MAX_USED_PERCENT: u128 = 85;

#[derive(Deserialize)]
struct Cluster {
    /// Empty in formats 1 and 2.
    #[serde(default)]
    versions: Vec<Version>,
    upgrade: Option<Upgrade>,
}

#[derive(Deserialize)]
struct Version {
    etcd_format: Option<u8>,
}

#[derive(Deserialize)]
struct Upgrade {
    active_format: u8,
}

#[derive(Deserialize)]
struct Node {
    name: String,
    state: String,
    #[serde(default)]
    used_bytes: u64,
    #[serde(default)]
    free_bytes: u64,
}

#[derive(Deserialize)]
struct Volume {
    name: String,
    state: String,
    owner: Option<String>,
    last_scrub: Option<IgnoredAny>,
    #[serde(default)]
    migration_gateways: Vec<String>,
    /// `None` in format 1, where every client uses a plain name.
    attachments: Option<Vec<Client>>,
    #[serde(default)]
    fenced_clients: Vec<Client>,
}

#[derive(Deserialize)]
struct Client {
    gateway: String,
    client: String,
    uri: Option<String>,
    #[serde(default)]
    is_suspended: bool,
}

impl Volume {
    /// Returns the clients that the conversion to an allow list does not keep.
    fn list_plain_clients(&self) -> Vec<String> {
        let Some(attachments) = &self.attachments else {
            return Vec::from_iter(self.owner.iter().map(|it| format!("{} (on {it})", self.name)));
        };
        let is_kept = |it: &Client| it.uri.is_some() || it.client.starts_with("client ");
        (attachments.iter().filter(|it| !is_kept(it)))
            .chain(self.fenced_clients.iter().filter(|it| it.is_suspended))
            .map(|it| format!("{} ({} on {})", self.name, it.client, it.gateway))
            .collect()
    }
}

pub async fn check_upgrade(context: &Context) -> Result<()> {
    let cluster: Cluster = context.api.fetch_from_any_release(routes::GET_CLUSTER.path).await?;
    let nodes: Vec<Node> = context.api.fetch_from_any_release(routes::LIST_NODES.path).await?;
    let volumes: Vec<Volume> =
        context.api.fetch_from_any_release(routes::LIST_VOLUMES.path).await?;
    build_checklist(&cluster, &nodes, &volumes).print_report(context.is_json)
}

fn build_checklist(cluster: &Cluster, nodes: &[Node], volumes: &[Volume]) -> Checklist {
    let format = match &cluster.upgrade {
        Some(upgrade) => upgrade.active_format,
        None => cluster.versions.iter().filter_map(|it| it.etcd_format).min().unwrap_or(2),
    };
    let mut checklist = Checklist::default();
    let mut add_check = |precondition: &str, names: Vec<String>, next_step: &str| {
        let failure = (!names.is_empty()).then(|| anyhow!("{}. {next_step}", format_names(&names)));
        checklist.add_result(precondition, failure.map_or(Ok(()), Err));
    };
    let select_volumes = |predicate: fn(&Volume) -> bool| {
        volumes.iter().filter(|it| predicate(it)).map(|it| it.name.clone()).collect()
    };
    let select_nodes = |predicate: fn(&Node) -> bool| {
        nodes
            .iter()
            .filter(|it| it.state != "removed" && predicate(it))
            .map(|it| it.name.clone())
            .collect()
    };
    add_check(
        "every volume is healthy",
        select_volumes(|volume| volume.state != "healthy"),
        "See `mirrorvol volume status`",
    );
    add_check(
        "every node is up",
        select_nodes(|node| !["up", "slow"].contains(&node.state.as_str())),
        "Repair or remove each, so that its deletions finish",
    );
    if format >= Format::OLDEST.0 {
        return checklist;
    }
    add_check(
        "no live migration is running",
        select_volumes(|volume| !volume.migration_gateways.is_empty()),
        "Finish each, and run `volume migration --revoke` with the former release",
    );
    add_check(
        "no client uses a plain name",
        volumes.iter().flat_map(Volume::list_plain_clients).collect(),
        "Stop each client. If it has already stopped, run `volume detach`",
    );
    if format < 4 {
        add_check(
            "every node's file system is less than 85% full",
            select_nodes(|node| {
                let [used_bytes, free_bytes] = [node.used_bytes, node.free_bytes].map(u128::from);
                100 * used_bytes > MAX_USED_PERCENT * (used_bytes + free_bytes)
            }),
            "Add nodes, or free space",
        );
    }
    if format < 3 {
        add_check(
            "every volume has been scrubbed",
            select_volumes(|volume| volume.last_scrub.is_none()),
            "Run `volume scrub --wait` on each",
        );
    }
    checklist
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, json, to_value};

    use super::*;

    fn list_failures(cluster: Value, volumes: &Value) -> Vec<String> {
        let nodes = json!([
            {"name": "full", "state": "up", "used_bytes": 86, "free_bytes": 14},
            {"name": "dead", "state": "down"},
            {"name": "lost", "state": "removed"},
        ]);
        let (nodes, volumes): (Vec<_>, Vec<_>) = from_value(json!([nodes, volumes])).unwrap();
        let report = to_value(build_checklist(&from_value(cluster).unwrap(), &nodes, &volumes));
        let checks = report.unwrap()["checks"].as_array().unwrap().clone();
        let failures = checks.iter().filter_map(|check| check["failure"].as_str());
        failures.map(|failure| failure.split(". ").next().unwrap().into()).collect()
    }

    #[test]
    fn each_format_gets_its_own_preconditions() {
        let volumes = json!([
            {"name": "a", "state": "degraded", "last_scrub": {}, "attachments": [
                {"gateway": "g", "client": "a dedicated socket", "uri": "nbd+unix:///a"},
                {"gateway": "g", "client": "client c of host 10.0.0.1"},
                {"gateway": "g", "client": "process 7"},
            ]},
            {"name": "b", "state": "healthy", "migration_gateways": ["g", "h"], "attachments": []},
        ]);
        let expected = ["a", "dead", "b", "a (process 7 on g)", "full", "b"];
        for (cluster, failure_count) in [
            (json!({"upgrade": {"active_format": 5}}), 2),
            (json!({"versions": [{"etcd_format": 4}]}), 4),
            (json!({"versions": [{"etcd_format": 3}]}), 5),
            (json!({}), 6),
        ] {
            assert_eq!(list_failures(cluster, &volumes), expected[..failure_count]);
        }
        let volumes = json!([{"name": "a", "state": "healthy", "owner": "g", "last_scrub": {}}]);
        assert_eq!(list_failures(json!({}), &volumes), ["dead", "a (on g)", "full"]);
    }
}
