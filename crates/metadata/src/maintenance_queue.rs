//! The order in which nodes entered maintenance. It is one entry, so that concurrent requests to
//! any controllers are ordered by its compare-and-swap.

use std::collections::BTreeSet;

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};

use crate::{Client, Entry, Error};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct MaintenanceQueue {
    name: Name,
    nodes: Vec<Name>,
}

impl Default for MaintenanceQueue {
    fn default() -> Self {
        Self { name: "queue".parse().expect("the name is valid"), nodes: Vec::new() }
    }
}

impl Entry for MaintenanceQueue {
    const TABLE: &str = "maintenance";

    fn get_name(&self) -> &Name {
        &self.name
    }
}

impl Client {
    pub async fn read_maintenance_queue(&self) -> Result<Vec<Name>, Error> {
        let stored = self.get_entry::<MaintenanceQueue>(&MaintenanceQueue::default().name).await?;
        Ok(stored.map(|stored| stored.value.nodes).unwrap_or_default())
    }

    /// A node that is in the queue keeps its index.
    pub async fn join_maintenance_queue(&self, nodes: &BTreeSet<Name>) -> Result<(), Error> {
        self.update_maintenance_queue(|queue| {
            let new_nodes: Vec<_> = nodes.iter().filter(|node| !queue.contains(node)).collect();
            queue.extend(new_nodes.into_iter().cloned());
        })
        .await
    }

    pub async fn leave_maintenance_queue(&self, nodes: &BTreeSet<Name>) -> Result<(), Error> {
        self.update_maintenance_queue(|queue| queue.retain(|node| !nodes.contains(node))).await
    }

    async fn update_maintenance_queue(&self, change: impl Fn(&mut Vec<Name>)) -> Result<(), Error> {
        let empty_queue = MaintenanceQueue::default();
        let change = |queue: &mut MaintenanceQueue| {
            change(&mut queue.nodes);
            Ok::<(), Error>(())
        };
        while self.update_entry(&empty_queue.name, change).await?.is_none() {
            self.create_entry(&empty_queue).await?;
        }
        Ok(())
    }
}
