//! Fills a small cluster's etcd with the entries of a fleet, for `scripts/measure-mock-fleet`.
//!
//! The cluster has the nodes `node-0-0`, `node-1-0` and `node-2-0`, the gateway `gateway-0`, and the
//! volume `template`. Each mock is a renamed copy of one of those entries. A mock node has its
//! template's address and no process, and its registration has no lease.

use std::{env, error::Error, path::Path};

use futures_util::{StreamExt, TryStreamExt, stream};
use mirrorvol_core::{id::VolumeId, record::VolumeRecord};
use mirrorvol_metadata::{
    Client, Entry, GatewayRegistration, NodeRecord, NodeRegistration, WriteOutcome,
};
use mirrorvol_wire::credentials::Credentials;

const NODES_PER_RACK: usize = 30;
const GATEWAYS_PER_RACK: usize = 3;
const VOLUMES_PER_RACK: usize = 200;
const CONCURRENT_WRITE_COUNT: usize = 256;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

async fn read_template<T: Entry>(client: &Client, name: &str) -> Result<T> {
    Ok(client.get_entry(&name.parse()?).await?.ok_or(format!("{name} does not exist"))?.value)
}

async fn create_entries<T: Entry>(
    client: &Client,
    entries: impl Iterator<Item = Result<T>>,
) -> Result<()> {
    let writes = stream::iter(entries).map(async |entry| {
        let entry = entry?;
        match client.swap_entry(0, &entry).await? {
            WriteOutcome::Written { .. } => Ok(()),
            WriteOutcome::Conflict(_) => Err(format!("{} exists", entry.get_name()).into()),
        }
    });
    writes.buffer_unordered(CONCURRENT_WRITE_COUNT).try_collect().await
}

/// Rack N copies the node of rack N % 3, so that a copied record has its members' disk ids.
async fn create_nodes(client: &Client, rack_count: usize) -> Result<()> {
    for rack in 0..rack_count {
        let template: NodeRegistration =
            read_template(client, &format!("node-{}-0", rack % 3)).await?;
        let nodes = (0..NODES_PER_RACK).map(|index| {
            let mut node = template.clone();
            node.name = format!("mock-{rack}-{index}").parse()?;
            node.rack = format!("mock-rack-{rack}").parse()?;
            (node.capacity_bytes, node.space.file_system_id) = (8 << 40, fastrand::u64(..));
            Ok(node)
        });
        create_entries(client, nodes.clone().map(|node| node.map(NodeRecord::new))).await?;
        create_entries(client, nodes).await?;
    }
    Ok(())
}

async fn create_volumes(client: &Client, rack_count: usize) -> Result<()> {
    let gateway: GatewayRegistration = read_template(client, "gateway-0").await?;
    let gateway_count = rack_count * GATEWAYS_PER_RACK;
    let gateways = (0..gateway_count).map(|index| {
        Ok(GatewayRegistration {
            name: format!("mock-gateway-{index}").parse()?,
            ..gateway.clone()
        })
    });
    create_entries(client, gateways).await?;

    let template =
        serde_json::to_string(&read_template::<VolumeRecord>(client, "template").await?)?;
    let records = (0..rack_count * VOLUMES_PER_RACK).map(|index| {
        let mut text = template
            .replace("\"template\"", &format!("\"vm-{index}\""))
            .replace("gateway-0", &format!("mock-gateway-{}", index % gateway_count));
        for column in 0..3 {
            // The stride spreads each node's peers, and gives every node the same replica count.
            let slot = index * [1, 7, 11][column] % (rack_count / 3 * NODES_PER_RACK);
            let (rack, node) = (slot / NODES_PER_RACK * 3 + column, slot % NODES_PER_RACK);
            text = text.replace(&format!("node-{column}-0"), &format!("mock-{rack}-{node}"));
        }
        let mut record: VolumeRecord = serde_json::from_str(&text)?;
        record.volume.id = VolumeId(fastrand::u64(..));
        Ok(record)
    });
    create_entries(client, records).await
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [endpoint, credentials_dir, rack_count] = arguments.as_slice() else {
        return Err("usage: mock_fleet ETCD_ENDPOINT CREDENTIALS_DIR RACK_COUNT".into());
    };
    let rack_count: usize = rack_count.parse()?;
    if rack_count == 0 || !rack_count.is_multiple_of(3) {
        return Err(format!("RACK_COUNT {rack_count} is not a positive multiple of 3").into());
    }
    let credentials = Credentials::load(Path::new(credentials_dir))?;
    let client = Client::new(std::slice::from_ref(endpoint), &credentials)?;
    create_nodes(&client, rack_count).await?;
    create_volumes(&client, rack_count).await
}
